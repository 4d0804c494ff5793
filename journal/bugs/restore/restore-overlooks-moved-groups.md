# A restore overlooked silent servers to which groups had moved

**Found by** a model, as tester, in two ways.

**How it showed.** Added servers took their share, and were cut off with the hosts. The restore asked for no `--switched-off`. The old side acknowledged mail, which was gone after the heal.
In one case the other servers had lost their disks. In the other the groups moved while the command verified the backup.

**Cause.** The restore asked whether the silent servers were a majority of a group in one map. A cluster file lists added servers but not the groups that they then take, and any map is out of date once the roster moves a member.
This was the fifth flaw in that rule, so it was replaced.

**Fix.** Seats no longer count. Any two servers can be a majority, so if more than one is out of reach, all of those must be named. That counts each server that any map lists and none revokes.
The servers' maps are read once more after their promises, and a server that has been added meanwhile stops the restore.

**Tests.** `StrayServersTest`: `silentServersThatOnlyTheClusterFileKnowsMustBeSwitchedOffFirst`, `silentServersWithoutGroupsMayYetTakeSomeAndMustBeSwitchedOffFirst`, `aServerThatIsAddedDuringTheRestoreStopsIt` and `soDoesOneThatIsAddedJustBeforeThePromises`.
The fault scripts `restore-overlooks-shares-taken-since-the-file` and `restore-overlooks-moves-made-meanwhile`.

**Cost.** `--switched-off` is also needed for two silent servers that share no group. The cluster stands still for one more round trip.
