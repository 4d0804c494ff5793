# A salvage kept too much for its level, or too little

**Found by.** A tester of 0.8.0, who tried the fix of [the restore of an older backup](old-backup-meets-newer-rights.md).

**How it showed.** A salvage had only the backup from before finalising, and a spare's newer map. Each server that then led the roster ended on a broken invariant. The salvage of a lost roster at level 9 widened a region's hold, so that a fellow desk could not release it.

**Cause.** The restore took the level from the roster alone, before it had replayed the depots. It also removed newer fields one by one, and only from some sources. It missed the sign-on of a server's map, and the devices that each host had lost.

**Fix.** `Plan` decides the level once, after it has replayed every group. The finished map and the holds then pass through that level's format, by `Codec.fitted`, so no field needs a rule of its own.

**Test.** The two salvages of `OldBackupRightsTest`, which failed before. In `faults/restore`: `salvage-of-old-backup-meets-newer-map`, `salvage-widens-a-regions-hold` and `salvage-keeps-ended-sign-ons`.

**Cost.** None.
