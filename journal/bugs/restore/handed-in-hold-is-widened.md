# A region's hold reached every region once a host had handed it in

**Found by.** A tester of 0.8.0, who tried the fix of [the restore of an older backup](old-backup-meets-newer-rights.md).

**How it showed.** A region's desk held a device after the backup, and the servers lost their disks. A host handed the hold in after the restore. It then stopped a shared device in other regions, and a fellow desk could not release it.

**Cause.** A host forgot that a hold was confined, so that its offer and its disk would suit level 8.

**Fix.** The host keeps the flag, and fits its offer to the level of the depot. Its disk stays readable by 0.7.0: it lists a confined hold twice, and 0.7.0 ignores the repeat.

**Test.** `OldBackupRightsTest.atTheNewLevelAHostHandsItInConfined`, whose two cases failed before, and `faults/restore/handed-in-hold-is-widened`.

**Cost.** A confined hold takes twice the room on a host's disk.
