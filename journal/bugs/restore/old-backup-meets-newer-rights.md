# A backup from before finalising ended the servers

**Found by.** A model tester of 0.8.0.

**How it showed.** A region's desk had placed a hold after finalising. Once the older backup was restored, each server that led the roster ended on a broken invariant. With sign-on set after finalising, no server of 0.7.0 could read the map.

**Cause.** A restore keeps the holds and the policy that servers and hosts know. It took them as they were, with fields of level 9, into an era of level 8.

**Fix.** Holds and sign-on lose what the new era's level lacks. Later fixes changed how: in [the restore](salvage-misjudges-its-level.md) and [on hosts](handed-in-hold-is-widened.md).

**Test.** `OldBackupRightsTest`, whose three cases failed before, and `faults/restore/old-backup-meets-newer-rights`.

**Cost.** Such a hold then stops a shared device in every region. People must sign on again.
