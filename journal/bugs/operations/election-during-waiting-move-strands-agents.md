# An election during a host's waiting move stranded its agents

**Found by** a model tester of 0.5.0, with the fault script of this name.

**How it showed.** A move waited for memory, and the old depot's leader was killed. The host ran on, but its agents stayed unseated.

**Cause.** The old depot checked for room only if the host was in session, which none is just after an election. It let the host go, and the agents could not follow.

**Fix.** It checks for room for every host that it has yet to let go.

**Test.** `HinderedMoveTest.aMoveThatWaitsForRoomStrandsNoAgent`.

**Cost.** None.
