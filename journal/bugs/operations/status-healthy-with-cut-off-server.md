# `status` was healthy with a server cut off

**Found by** a model, as tester of leads from reading the code.

**How it showed.** Every group was "ok", and `servers restart` stalled the cluster.

**Cause.** That of [status-healthy-with-dead-disk](status-healthy-with-dead-disk.md).

**Fix.** The same.

**Test.** `ClusterStatusTest.aMemberThatHearsNoLeaderIsOut` and `aMemberThatItsLeaderDoesNotHearIsOut`.

**Cost.** No more.
