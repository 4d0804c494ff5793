# A restore forgot revocations that no server still knew

**Found by** reading the manual of 0.5.0, and shown by a model tester.

**How it showed.** An admin was revoked after the backup, and every server lost its disk. After the restore that admin paused an agent.

**Cause.** Nothing is left that knows of the revocation, and the restore took that for proof that there was none.

**Fix.** Unless a roster serves that continues the restored data, every client but the restoring admin is held until `hopmail credentials admit` lets it in. Holds and admissions are entries among the map's revocations (`cluster/Admissions`). So they need no new format, apply to a backup of 0.5.0, and outlast a second restore.
Hosts were not held at first, and [now are](restore-admits-revoked-host.md).

**Tests.** `RestoreTest.withoutTheRosterClientsAreHeldUntilTheyAreAdmitted`, `whileTheRosterServesNoRestoreOrSalvageHoldsAClient`, and the fault script of this name.

**Cost.** One more command after a restore onto emptied, stalled or new servers. A server that runs 0.5.0 ignores a hold.
