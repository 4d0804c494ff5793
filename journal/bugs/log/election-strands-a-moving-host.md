# An election sent a moving host to a depot that it could not reach

**Found by** a model, in the simulator.

**How it showed.** A host's move waited, since it had no link to its new depot's leader. Its old depot then changed its leader, and the host was down until the move was called off. Its agents were rescued.

**Cause.** A moving host kept only its old uplink, and no leader welcomed a host that the map put elsewhere. With no session, the old depot let it go.

**Fix.** The host keeps its links to all members of the depot that serves it, and their leader welcomes it until one has let it go. Such a welcome says so, and counts only from the depot that served the host last:
after a move is called off, the map names as the old depot one that may never have had the host.

**Test.** `HinderedMoveTest.anElectionDoesNotSendAHostToALeaderThatItCannotReach`.

**Left.** A host whose process restarts during such a move knows only its new depot.
