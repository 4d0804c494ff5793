# A canary could pass an agent that had just left

**Found by.** A model, by reading 0.7.0 (K27).

**How it showed.** It was never seen. A failing agent moves between two rounds, and its old depot changes its leader.

**Cause.** Only the leader's memory knew who had left.

**Fix.** A leader that is elected during a canary calls no round clean for 7 s.

**Test.** `CanaryTest.aNewLeaderCallsNoRoundCleanAtFirst`.

**Cost.** A canary widens that much later after an election.
