# A server whose folder had missed the level ended at each start

**Found by** a model, as tester.

**How it showed.** A spare's disk was full during `upgrade finalize`, or its file `level` was deleted. It then ended at every start with "Watch of level 7 is sent at 6", and a member did at some.

**Cause.** It had kept a landmark with a digest, and showed that whole before it had heard the level again.

**Fix.** Servers show only as much of a landmark as their level has, as hosts do. The level [is now noted on a full disk](full-disks-miss-the-level.md).

**Test.** The fault script of this name, also with `--deleted`.

**Cost.** None.
