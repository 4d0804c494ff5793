# An old cluster served beside the restored one

**Found by** reading the manual of 0.5.0, and shown by a model tester.

**How it showed.** The old servers were frozen, and so seemed lost. After a restore onto new machines they woke, acknowledged mail and worked a breaker.

**Cause.** A restore took silent servers for dead.

**Fix.** It is refused if silent servers are a majority of some group, or if new servers take over, until `--switched-off` names those servers. No fix can do without that word, since a server that is off and one that is frozen give the same silence. Nor can the cut-off majority stop by itself: it sees the same as in a partition without a restore, in which it must serve. The era is also announced to the running servers that the restore leaves out.
A majority that is cut off in the one round trip between the last survey and the announcement still serves until it hears. The command then names those servers. A synced promise to stop would close that gap, but a restore that is killed would then leave the cluster stopped. It was not built.
Freezing every member before the last survey, as a salvage does, was tried and failed. The majority stood still while the command ran, and served again once it had ended. That majority cannot tell a command that announced the era elsewhere from one that was killed first. So any fix must stop it in both cases, also across its restarts.
A take-over also revokes servers that only `--switched-off` names. It cannot know of others, since it reads the same whether or not one was added after the backup. Refusing every server's certificate from before the take-over would need no names. That has not been tried.

**Tests.** `StrayServersTest`, `StraysTest`, and the fault script of this name.

**Cost.** One more flag for such a restore.
