# A majority that missed a restore's announcement went on serving

**Found by** a model, by reading.

**How it showed.** A group's majority was cut off between the restore's last survey and its announcement. It went on acknowledging mail, which was gone after the heal.

**Cause.** Nothing stopped the old era but the announcement itself.

**Fix.** Every server that the restore reaches syncs a promise, and freezes its members. The era is announced only once all have, and is otherwise withdrawn.
A server that loses the command, by a broken link, a restart or 30 s of silence, never takes its announcement afterwards, and asks the others to do likewise. It serves on once all have, or one is not bound.
The promise is a rename, so a disk that fills after the seal does not stop it.

A freeze that ends with the command's link was tried first and failed. A cut-off majority cannot tell a command that announced the era elsewhere from one that was killed first, so it must stand still in both cases.

**Tests.** `StrayServersTest`, `PromiseFilesTest`, and the fault script of this name. One case of `RollingUpgradeTest` is expected to fail, at level 6.

**Cost.** Four requests, two frames and a field, in level 7. Below that level the gap remains, and the command names the servers. The cluster stands still for a round trip, or for one timeout if a server dies just then.
If the command and a server are both lost at that moment, the others wait for that server or for another restore. A server that `--machines` leaves out must be able to write, or be stopped.
