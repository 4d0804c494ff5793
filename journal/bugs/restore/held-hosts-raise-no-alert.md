# Hosts that a restore held raised no alert of their own

**Found by** a model.

**How it showed.** After a restore onto emptied servers, `status` showed the hosts as down. Only the restore's output and their own logs said that they waited for `credentials admit`.

**Cause.** The status did not read the map's holds.

**Fix.** The alert `not-admitted` names the held hosts and servers, and the command. It leaves out those that are revoked. Held clients raise none, since the map does not list clients, and each is told why it is refused.

**Test.** `ClusterStatusTest.hostsAndServersThatARestoreHoldsAreNamedUntilTheyAreAdmittedOrRevoked` and `restore-admits-revoked-host`.

**Cost.** None.
