# Operators refused a restored server that had been replaced

**Found by** a model, as tester of the earlier testers' leads.

**How it showed.** `status` showed a running server as down, and a group as stalled.

**Cause.** `revoked-servers` kept each name for good.

**Fix.** The file notes the version of the map that last changed it, and a newer map's list replaces it. Any map can still add to it. `hopmail restored` deletes its own file first, since that server may lead a held group.

**Test.** `RevokedServersTest`.

**Cost.** One more line in the file.

**Since 0.5.0** [a restore makes a new cluster](../../restore.md), which replaces this fix. The case is checked by `RestoreTest`.
