# Agents that were loaded together crowded each other out

**Found by** a model, as a lead from reading the code. Another model reproduced it.

**How it showed.** A host of 256 MiB held 100 MiB, and three agents of 26 MiB hopped there together. One was refused with a `no-room` alert, though all three fit and all ended up there.

**Cause.** A copy counts twice while it is loaded, and the host judged each copy against the others' passing reservations.

**Fix.** A copy is refused only if it does not fit beside the host's agents. If other loads are in its way it is put off, as [when turns are](waiting-loads-end-host.md) (`Lodging`).

**Test.** `LodgingTest.aCopyThatOnlyAnotherLoadIsInTheWayOfWaitsForIt`, which failed first.

**Cost.** A copy that will not fit after those loads is sent once more before it is refused. By reading, an agent that grows during a load is still judged with that load's reservation.
