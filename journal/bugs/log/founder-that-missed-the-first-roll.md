# A founder that missed the first roll counted as a lost disk

**Found by** a model, in `RaftSimulationTest`. A model tester of 0.5.0 then showed it on real processes.

**How it showed.** A group of four stalled with one server down and another rebooted, though nothing was lost.

**Cause.** Any empty log was taken for an emptied one.

**Fix.** A candidate with an empty log stands only once every founder has answered with an empty one. So a disk that votes for it has nothing to lose, and notes that with its vote (`DiskMark.FOUNDER`).
Random disk ids in the rolls would do the same, but need a new format.

**Test.** `EmptiedDisksTest.aFounderThatVotedAndMissedTheFirstRollIsSound`, which fails on 0.5.0. `RaftSimulationTest` no longer excuses such a stall.

**Cost.** None.
