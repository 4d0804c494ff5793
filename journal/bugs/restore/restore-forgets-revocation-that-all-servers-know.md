# A restore forgot a revocation that all servers knew

**Found by** a model tester of 0.5.0.

**How it showed.** The servers came back on empty disks. The operator revoked a leaked admin key and then restored, and that admin was obeyed again.

**Cause.** The restore took the map with the higher version. That was the backup's, since emptied servers count from 1 again.

**Fix.** The restored map revokes all that any map revokes. A revocation that came while the restore ran was forgotten too, so it asks the servers once more before it announces, and stops if there is a new one.

**Tests.** `RestoreTest.soDoesOneThatEmptiedServersRevokedThoughTheirMapHasALowerVersion`, `aRevocationDuringARestoreStopsIt`, and the fault script of this name.

**Cost.** One more round trip. A revocation that commits between that and the announcement is still lost.
