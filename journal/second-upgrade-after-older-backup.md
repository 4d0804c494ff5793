# A second upgrade after going back on an older backup

**Found by** a model, as tester of [the fix for a second upgrade](bugs/restore/second-upgrade-is-held.md). It was open in 0.4.0.

**How it shows.** `faults/restore/upgrade-after-older-backup-is-held`. An upgrade is taken back to 0.3.0 on a backup that is older than the upgrade's own copy, and 0.3.0 serves. At the next upgrade every group is held
until `hopmail restored --exact`. Going back on the upgrade's own copy passes.

**Cause.** A note beside the data folder has each group's term at the first upgrade. A folder of 0.3.0 with no higher term is taken for a restored backup.

**Why it is left.** 0.3.0 writes nothing outside the folder that says when it ran. So a folder that it has just served from can be the same, byte for byte, as a backup that was just put back, and only files' times differ, which copying renews.
Serving both would bring back [repeated commands](bugs/restore/restore-of-030-backup-is-not-held.md). The hold costs one command.

**Since 0.5.0** there is no note and no hold. The second upgrade is [a new era](restore.md), which serves, and locks devices.
