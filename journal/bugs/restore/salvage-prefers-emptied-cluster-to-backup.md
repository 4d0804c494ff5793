# A salvage preferred an emptied cluster to the backup

**Found by** a model tester of 0.5.0.

**How it showed.** The servers came back on empty disks, and an application used the new cluster. `restore --salvage DIR` then kept none of the backup's agents, and said that none was known to be lost.

**Cause.** It compared the indexes of two unrelated logs.

**Fix.** A manifest names a committed entry of each group, with its term, its leader's boot and the log's founding. A log that has forked from that gives way to the backup. If the whole cluster was begun afresh, so do its map and its other groups. The roster's founding shows that for a backup of 0.5.0 too. The question lists each dropped copy.

**Tests.** `SalvageTest.aBusyClusterThatEmptiedServersBeganGivesWayToTheBackup`, and the fault script of this name.

**Cost.** A field in each part of a manifest, at level 7.
