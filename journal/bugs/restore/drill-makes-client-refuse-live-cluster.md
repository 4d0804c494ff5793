# A drill made a client refuse the cluster in use

**Found by.** A model tester of 0.5.0.

**How it showed.** Credentials that had been used once against a drill refused every live server as revoked.

**Cause.** The drill's map revokes the live servers, and a client saves that beside its credentials.

**Fix.** A drill's map says that it is one, and a client takes no revocations from it. The mark is an entry among the revoked, since a drill may run at level 6.

**Test.** `DrillTest.aRestoredMapIsADrillsOnlyIfItsServersAre`, and `faults/restore/drill-makes-client-refuse-live-cluster`.

**Cost.** Within a drill, a client does not learn that one of the drill's own servers was revoked.
