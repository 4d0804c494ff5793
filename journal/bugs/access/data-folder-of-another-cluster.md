# A server took another cluster's data folder

**Found by** a model, as tester of the operator's tools.

**How it showed.** One server of three started on a pilot cluster's folder. Agents with acknowledged mail vanished, and a revocation had no effect.

**Cause.** Only names were compared, and they are the same by default. Raft takes entries of equal index and term for equal.

**Fix.** The folder's `identity` file names the server, the cluster and a hash of its authority's key. A mismatch is refused before the log is read. A folder of an earlier release has no such file, and is adopted if its map has the right names, so another cluster's is not noticed until this release has opened it once.

**Test.** `FileStorageTest.anotherOwnersFolderIsRefusedAndKept`.

**Cost.** One small file.
