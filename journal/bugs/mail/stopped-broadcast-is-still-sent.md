# A stopped broadcast was still sent

**Found by.** A model tester of 0.5.0.

**How it showed.** A broadcast was retired while its only host was frozen. The host woke, and all 300 agents got it.

**Cause.** The order retired only the coordinator. A courier heard of that when a report came back, after it had sent.

**Fix.** The client that gives the order retires the couriers too, before it answers. If it cannot, the order is in doubt. A repeat finds the couriers even after the coordinator has ended.

**Test.** `BroadcastTest.oneThatIsStoppedBeforeItHasSentAnythingReachesNobody` and `aRepeatedStopFindsACourierThatHasOutlivedItsCoordinator`.

**Cost.** A stop lists the couriers, so its answer needs every depot.
