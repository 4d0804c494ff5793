# A disk that had caught up counted as old again

**Found by** `RaftSimulationTest`, in 5 of its first 12,000 seeds, such as 8284.

**How it showed.** A group with one bad disk waited for an operator, and named a second disk as old that had caught up long before.

**Cause.** A member that had started on an old disk remembered that for as long as its process ran. If a challenge later made it take a new boot id, it reported the flaw again.

**Fix.** A committed roll that names the member ends that flaw, as it does for a copy or damage.

**Test.** `ResumptionTest.anOldDiskThatHasCaughtUpStaysSoundWhenItsBootIsSuperseded`.

**Cost.** None.
