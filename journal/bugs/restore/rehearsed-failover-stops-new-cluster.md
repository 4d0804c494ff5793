# A failover of an earlier founding passed for a split

**Found by** a model tester of 0.7.0.

**How it showed.** After a rehearsal and `found --afresh`, the first real failover stopped every command.

**Cause.** Hosts and clients keep failovers beside their credentials, and matched them by era and number alone.

**Fix.** Two failovers of one number must have the same secret, or each other's digests. Otherwise a host or a client forgets its own.

**Test.** The script, and `SplitSitesTest`.

**Cost.** None. A failover that was never rejoined is [another bug](split-outlasts-a-new-founding.md).
