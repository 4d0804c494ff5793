# A host that was moved while down lost its large agent

**Found by** a model tester of 0.5.0, with the fault script of this name.

**How it showed.** The new depot had no memory for an agent of 50 MB. The host came back in the new district, and the agent stayed unseated in the old.

**Cause.** That of [the election during a move](election-during-waiting-move-strands-agents.md).

**Fix.** The move of a host that is down waits for room too. Meanwhile the old depot rescues its agents, and the host [returns to that depot](../commands/restart-during-waiting-move-stays-down.md).

**Test.** `HinderedMoveTest.aMoveThatWaitsForRoomStrandsNoAgent`.

**Cost.** It needs level 7, since before that a host cannot return.
