# Restored servers refused one that had been replaced since the backup

**Found by** a model, as tester of the operator's tools.

**How it showed.** No group of that server elected a leader, so `hopmail restored` timed out.

**Cause.** The gateway's client noted revoked servers beside its server's credentials, which a restore leaves alone, and the server's own links obeyed that file. [An earlier fix](restored-server-stays-revoked.md) covered only hosts and clients.

**Fix.** A server neither reads nor writes the file. Its saved map has the revocations.

**Test.** `RevokedServersTest.aServerKeepsNoneBesideItsCredentials`.

**Cost.** A server with an old disk accepts a revoked one until it has the newer map, as it did if its gateway was unused.

**Since 0.5.0** [a restore makes a new cluster](../../restore.md), which replaces this fix. The case is checked by `RestoreTest`.
