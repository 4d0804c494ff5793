# A hung disk hid commands from a restore

**Found by.** A model, reading `CommandLog` as its tester.

**How it showed.** A host's disk hung, and the host went on sending commands. A restore then locked only the device of the one write that had been under way.
A breaker that had been tripped meanwhile stayed unlocked.

**Cause.** The write that hung succeeded in the end, so the file looked whole. Only the roster knew of the gap, and the restore took that back. The write that mends
a failed disk had the same flaw, since commands do not wait for it.

**Fix.** Only a write that commands wait for vouches for the record. An empty one is queued behind a write that hangs.

**Test.** `RestoredCommandsTest`: `oneThatStillHangsAtTheRestoreLocksAllItsDevices` and `soDoesOneThatHasYetToCatchUp`.
