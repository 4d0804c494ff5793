# An old cluster served beside the restored one

**Found by** reading the manual of 0.5.0, and shown by a model tester.

**How it showed.** The old servers were frozen, and so seemed lost. After a restore onto new machines they woke, acknowledged mail and worked a breaker.

**Cause.** A restore took silent servers for dead.

**Fix.** It is refused if silent servers are a majority of some group, or if new servers take over, until `--switched-off` names those servers. No fix can do without that word, since a server that is off and one that is frozen give the same silence. Nor can the cut-off majority stop by itself: it sees the same as in a partition without a restore, in which it must serve. The era is also announced to the running servers that the restore leaves out.
A majority that is cut off after the last survey is [another bug](majority-misses-the-announcement.md).
A take-over also revokes servers that only `--switched-off` names. It cannot know of others, since it reads the same whether or not one was added after the backup. The new servers [refuse those by their certificates](forgotten-server-enters-restored-cluster.md).

**Tests.** `StrayServersTest`, `StraysTest`, and the fault script of this name.

**Cost.** One more flag for such a restore.
