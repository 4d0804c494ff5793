# A backup into another folder let a cluster that had gone back prune the good cut

**Found by** a model tester of 0.5.0.

**How it showed.** All machines went back to images. The folder refused the cluster, and advised another folder. After one backup there, the first folder took a cut and pruned the one with the lost mail.

**Cause.** The folder compared cut numbers, and a backup into any folder raises those.

**Fix.** Each leader tells its log's history with every cut. The folder refuses if any log lacks the entry that the newest manifest names. After 128 elections a log cannot tell: the cut is taken, and its manifest bars the pruning of all before it.
The test of numbers and foundings stays, since it is all that a manifest of level 6 allows.

**Tests.** `LastingBackupTest.cutsIntoAnotherFolderDoNotHideThatTheClusterHasGoneBack`, `aCutThatTheLogsNoLongerRememberIsNeverPruned`, and the fault script of this name.

**Cost.** Up to 2 KB in each leader's answer, and fields in the manifest, at level 7. After a `trust-disk` that gave up part of the newest cut, backups need another folder.
