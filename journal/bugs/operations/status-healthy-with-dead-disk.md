# `status` was healthy with a dead disk

**Found by** a model, as tester of operations.

**How it showed.** One server's writes failed, `status` exited with 0, and `servers restart` stalled the cluster.

**Cause.** A follower counted as well until it was 5,000 entries behind, and its own account was ignored.

**Fix.** A member is behind if it reports a fault, does not follow the leader, or is not heard by it. An alert gives the reason.

**Test.** `ClusterStatusTest.aMemberWhoseDiskFailsIsOutAndSaysWhy`.

**Cost.** `status` gives such a member 5 s to recover, as it does an election.
