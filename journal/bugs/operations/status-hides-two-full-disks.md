# Status hid two full disks

**Found by.** A model, as tester of the operator's tools.

**How it showed.** Two servers of three could not write. `status` said only that they did not answer the third.

**Cause.** A group without a leader showed one member's account, and that was the healthy one's.

**Fix.** Each member whose disk fails is named instead.

**Test.** `ClusterStatusTest.aGroupWithoutALeaderNamesEachFailedDiskFirst`.

**Cost.** None.
