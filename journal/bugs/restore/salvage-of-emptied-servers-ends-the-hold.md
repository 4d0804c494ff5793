# After a salvage of emptied servers, a restore held nobody

**Found by** a model tester.

**How it showed.** A client was revoked after the backup, and all servers were emptied. After a salvage and then a restore, its mail was saved.

**Cause.** Any roster of a later, restored era counted as knowing every revocation since the backup.

**Fix.** Each restore notes the era and founding of the roster that served, in an entry among the revocations. A later era counts only if it has the entry of the backup's roster.

**Test.** `RestoreTest.clientsAreHeldThoughTheEmptiedClusterWasItselfRestoredFirst`, and the fault script of this name.

**Cost.** One entry for each restore. Those of 0.5.0 left none, so a backup from before one is restored with a hold.
