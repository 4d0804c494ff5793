# Restart evidence vouched for an old folder after `trust-disk`

**Found by** a model, as tester of the log.

**How it showed.** A server moved to a new disk, was rightly trusted, and saved mail with one peer. Back on its old folder it resumed with the other peer, and the mail was lost.

**Cause.** Evidence was kept for each folder. Resumption counts on a majority to know of any later boot, and a trusted boot needs no majority.

**Fix.** Evidence names its server and cluster, and each start deletes what that server left on the machine for any other folder. If the later boot was on another machine, [nothing can tell](../../undetectable-rollbacks.md), so `trust-disk` says never to start an earlier folder.

**Test.** `FileStorageTest`, in its test of evidence, "after a boot on another folder".

**Cost.** None.
