# Agents that grew where they were ran their host out of heap

**Found by** a model, from reading the fixes to memory and flow control. Another showed it.

**How it showed.** Eight agents grew toward 40 MiB each on a host of 256 MiB, which ended while three others stood empty.

**Cause.** A host measured its agents after each job, but judged its room only when it loaded one.

**Fix.** A host drops an agent whose job has grown it past that room, and says `NoRoom` behind its turns, so they still commit. From there it is
[an agent that was refused](crowded-host-takes-down-the-next.md). The one that crosses the line goes, which is most likely the one that grows fastest.
[Many large turns at once](large-turns-end-small-host.md) came later.

**Test.** `HostRoomTest.agentsThatOutgrowTheirHostMoveToOthers` and `anAgentThatStaysAndOutgrowsItsHostWaitsWithAnAlert`.

**Cost.** The agent rests 2 s before it moves. On a full host, a small agent that stays can be the one that has to wait. Not measured.
