# One wrong clock pruned all kept cuts

**Found by** a model tester of 0.5.0.

**How it showed.** One `backup --keep 7d` ran on a machine whose clock was 30 days ahead, and deleted cuts that were seconds old.

**Cause.** Ages were measured by that machine's clock alone. A cut taken under a clock that was behind went at the next run for the same reason.

**Fix.** A cut's age is the least that any clock gives it: the backup's, or that of any group's leader, which is in the entries that it copies.

**Tests.** `LastingBackupTest.aBackupUnderAWrongClockNeitherPrunesNorIsPrunedEarly`, and the fault script of this name.

**Cost.** A wrong clock keeps cuts longer, by as much as its error. Each part of a manifest has its leader's time from level 7, so before that a cut taken under a slow clock can still go early.
