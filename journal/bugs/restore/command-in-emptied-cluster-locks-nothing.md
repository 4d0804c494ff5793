# A command in an emptied cluster locked nothing

**Found by.** A model tester of 0.5.0.

**How it showed.** A breaker was commanded in a cluster that emptied servers had begun. After the restore it was free, and acted again.

**Cause.** The command bore cut 0 of the old era, and passed for one that the backup had.

**Fix.** [Only proof frees a device](../../proof-of-locks.md): a restarted host is unproved, and a command of a session that the backup has not heard of is lost whatever its number.

**Test.** `CommandHistoryTest`, and `faults/restore/command-in-emptied-cluster-locks-nothing`.

**Cost.** That of [the rule](../../proof-of-locks.md#cost).
