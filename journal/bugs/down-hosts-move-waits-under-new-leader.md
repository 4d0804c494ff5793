# A down host's move waits five minutes under a new leader

**Found by** a model, by reading. It is open.

**Cause.** A leader that has never heard the host assumes that it was cut off from its new depot, and waits for a restart.

**A fix that was undone.** `52dbbe4c` noted that fact in the map, with a test, and also made short waits leave events. With it
`StreamedParcelTest.itWaitsWhileAMemberOfItsTargetCannotSpill` failed: a server held 93 MB against a budget of 67. The cause was not found.
The commit does not touch parcels, so it may only have shifted the simulation onto an older bug. `737afd97` shows the failure.
