# A stale leader and two emptied disks of four were a quorum

**Found by** a model, by reading. A model tester of 0.5.0 then showed it on real processes.

**How it showed.** With the fourth member off, `read` gave 5 of 15 acknowledged messages.

**Cause.** That of [the same bug in groups of three](woken-leader-counts-empty-disks.md).

**Fix.** The same.

**Test.** `EmptiedDisksTest.aLeaderThatWakesBesideTwoBadDisksCommitsNothing`, which fails on 0.5.0.

**Cost.** The same.
