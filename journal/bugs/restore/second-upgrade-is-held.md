# After going back to 0.3.0, the next upgrade was held

**Found by** a model, as tester of the fixes.

**How it showed.** An upgrade was taken back on its copy, and 0.3.0 served. At the next upgrade every group was held, though nothing had been restored.

**Cause.** The note beside the data folder said only that this release had run there, so any folder of 0.3.0 was [a restored backup](restore-of-030-backup-is-not-held.md).

**Fix.** The note has each group's term at the upgrade. No backup from before then has a higher one, and a run of 0.3.0 on the upgrade's own copy raises them. So a folder with a higher term is being upgraded, and its terms replace the note's.
A copy's terms are not noted, since a later backup may be restored next. Segments' numbers would have been simpler, but they start again in an emptied folder.

Going back is itself a restore, but 0.3.0 has served from it by then, and a hold could undo nothing.

**Test.** `EarlierReleasesBackupTest.norIsAnUpgradeAfterTheEarlierReleaseHasRunAgain`, which failed first, and the case after it.

**Cost.** A backup that 0.3.0 made after going back, and that is restored before the second upgrade, is known only by its `copied` file, as before a first upgrade.
A new machine on which this release has only restored such a backup has no terms, so after going back there it is still held at the next upgrade, and needs `hopmail restored --exact`. So is one that went back on an older backup, as a model found when it tested this fix: its terms are still lower, and that is just what a restored backup looks like.

**Since 0.5.0** [a restore makes a new cluster](../../restore.md), which replaces this fix. The case is checked by its script.
