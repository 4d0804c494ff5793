# A large depot deposed each new leader

**How it showed.** After a restart of all servers with 1.55 million agents in three depots, on five cores, the depots went from term 2 to terms 7 to 12 in 20 s, and served nobody meanwhile.

**Cause.** A new leader passes over all its agents once, and again for each host's offer. With half a million, and the collections that this sets off, a pass outlasted its followers' patience. Its successor then began the same pass.

**Fix.** Such a pass reports its progress, and the leader sends a heartbeat from within it every 100 ms (`group/LongSteps`). A leader that is stuck makes no progress, and is still replaced.
Cutting the pass into slices would need every part of a leader to cope with agents that have no session yet. A longer patience would slow every failover.

**Test.** `LongStepsTest`, and `NetworkTest.aFrameCanLeaveInTheMiddleOfALongStep`. The simulator's clock stands still within a step, so [the whole was seen only on real processes](../../full-restart.md).
