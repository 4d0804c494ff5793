# Removing a server stopped a host with a hung disk

**Found by.** A model tester, with a host whose syncs hang.

**How it showed.** An idle spare was removed, and the host handled nothing until its disk answered.

**Cause.** The host's own thread synced the lists of revoked and known servers.

**Fix.** Another thread writes both.

**Test.** `PatientWritesTest`, and `faults/operations/removed-server-stops-host-with-hung-disk`.

**Cost.** A host that is killed in that moment must learn the change again.
