# A second restore overlooked silent servers that were added after the backup

**Found by** a model, by reading the [earlier fix](restore-overlooks-silent-later-servers.md).

**How it showed.** As in that bug, but in a cluster that had been restored before. The cut-off servers acknowledged mail, which was gone after the heal.

**Cause.** Silent servers counted only in a cluster file of the present era, and a restored cluster's file names no era. Nor did they count in a file that lacked a running server.

**Fix.** A server that only the file knows always counts. Where it is unclear whether the file or the other map is the later, a silent majority in either needs `--switched-off`.

**Tests.** `StrayServersTest.silentServersThatOnlyTheClusterFileKnowsMustBeSwitchedOffFirst`, and `restore-overlooks-silent-later-servers --restored`.

**Cost.** An old file can list a server again whose removal a restore has forgotten. It must then be removed once more.
