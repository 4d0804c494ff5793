# A host with a hung disk missed a restore

**Found by.** A model tester, with a host whose syncs hang.

**How it showed.** The host had served with its disk hung, but stayed down after a restore until the disk answered.

**Cause.** Entering an era synced the era's file and the list of boots, and read the record of commands behind its pending writes.

**Fix.** It waits 5 s for each file, and then goes on as after a failed write. The record of commands stays in memory.

**Test.** `PatientWritesTest`, and `faults/restore/hung-host-disk-misses-restore`.

**Cost.** A host that is killed while its disk still hangs has not saved the era.
