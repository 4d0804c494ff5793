# A restore onto empty servers finalised an upgrade

**Found by** reading the code, and then shown on two real builds.

**How it showed.** The servers had the new release and the hosts the old. All servers lost their disks, and a backup was restored. The cluster came up at the new level, and refused every host as too old.

**Cause.** Empty servers found a cluster of their own while they wait, and a new cluster takes the newest level. That level outlived the restore.

**Fix.** A level belongs to its era. A server sets it aside with its data, every process forgets it, and the restored snapshots give the new one. Naming the first level in the cluster file would not have done, since a restore onto other machines has a new file.

**Test.** `RollingUpgradeTest.aRestoreOntoEmptyServersOfTheNewReleaseFinalisesNothing`, and `faults/restore/restore-keeps-its-level`.
