# Small turns on a thin line made a host dial again and again

**Found by** a model, as tester of the operator's tools.

**How it showed.** On a line of 96 kbit/s, a host finished 14 to 24 of 200 small turns in the time that the line needs for all, and was declared down.

**Cause.** There were two. The host's beats waited behind its turns in the line's buffers, and the depot answered only beats, so the host hung up. And a TLS record of 16 KiB took over a second to cross, during which its leader heard nothing. The followers still heard beats, so the leader handed over, and each new session began the work again.

**Fix.** A member that gets a host's frames with no beat for 0.8 s answers anyway. Part of a TLS record counts as a sign of life on any link, as part of a frame did.

The first change alone ended the dialling, and the script still failed, with 28 turns. The handovers were traced in the simulator, and not on real processes. With both changes it finishes in 68 s, where the line needs 67.

**Test.** `NarrowLineTest.aHostWhoseBeatsWaitBehindSmallTurnsKeepsItsLink` and `NetworkTest.partOfATlsRecordIsASignOfLife`.

**Cost.** One more comparison for each turn, and at most four receipts a second on a thin line. Not measured. Part of a record is not authenticated, so whoever controls the line can hide a dead peer until the link's limit of 12 s.

The simulator delivers each write whole, as do links under `--testing`, so below about 165 kbit/s they can still hand over.
