# A new district is founded on a server that its full disk has stopped

**Found by** a model, as tester.

**How it showed.** One of four servers had stopped for its disk. `hosts add --new-district` made it a founder, so the depot never formed, and listings and backups failed for the whole cluster.

**Cause.** The roster chose servers by their supervisors' heartbeats, and a server whose log cannot be written still beats. Heirs, spares, shares and changes of size were chosen in the same way.

**Fix.** From level 7 the heartbeat says whether the disk fails, and every choice of members counts such a server as down (`Watchers.working`). It comes with the heartbeat, so a new leader of the roster never hears of a server without it.
A stopped server is not replaced by itself, since it is not silent.

**Not covered.** A disk that has refused no write yet, such as an idle spare's, and a cluster whose upgrade is not finalised. The depot then forms once the disk works.

**Test.** `StoppedServerTest`, `RosterTest.aSpareWithAFullDiskGetsNoGroupUntilItsDiskWorks`, and the script `new-district-is-given-to-full-server`.

**Cost.** A flag in the heartbeat. While a server is stopped, orders that need it are refused, and added servers wait for their share, as when it is down.
