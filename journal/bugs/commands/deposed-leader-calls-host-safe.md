# A deposed leader called a busy host safe

**Found by** a model, as tester of late copies and old maps.

**How it showed.** A depot's old leader woke, and `drain` believed its count of agents.

**Cause.** Whoever said that it led was believed.

**Fix.** Its word counts for a drain only if a majority of the members answer in its term.

**Test.** `ClusterStatusTest.aLeaderThatMayBeDeposedCallsNoHostSafe`.

**Cost.** None.
