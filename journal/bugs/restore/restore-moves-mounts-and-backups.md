# A restore moved folders that were not its to move

**Found by** reading.

**How it showed.** It was not run on real processes. With `wal` or `snapshots` as a mount point, the switch to the new era would fail on every server, after the announcement. A link to another disk was replaced by a plain folder. A backup inside a data folder went to `before-ERA`, which the operator is told to delete.

**Cause.** The switch renamed everything in the data folder but three names.

**Fix.** It moves only the server's own files, and no folder. Where `wal` or `snapshots` is on another mount, the staged and the old files stay on that mount, behind a link. Staging tries a move out of each folder, so one that cannot be written refuses the restore while the cluster serves.

**Tests.** `EraFoldersTest.whatAnOperatorKeepsInTheDataFolderStaysWhereItIs` and `foldersOnAnotherDiskStayThere`. The second uses links to another file system. No real mount point was tried.

**Cost.** A rename for each file, in place of one for each folder.
