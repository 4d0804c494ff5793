# Leads that are still open in 0.6.0

Models noted these while testing or fixing. None has a test, so none is among the [known issues](../docs/known-issues.md). The worst come first.

## From reading

| Lead | Could cause |
|---|---|
| [A group with no leader keeps no count of hosts](bugs/log/emptied-servers-serve-again.md) | Reinstalled servers that serve callers |
| A bridge's list of skips keeps only the highest position | A restarted counter's messages are skipped. Ended in 0.7.0, where the list is kept for each boot |
| A full pool of the gateway's clients cuts a replay short | Delivered records answered `too-old`. [Ended](source-epochs.md) in 0.7.0 |
| At level 6, a roster member of 0.6.0 copies a lost command's lock to the device's new host, and one of 0.5.0 does not | A lock that only some leaders show |
| An idle spare's disk is full, or a founder's fails while it still sends heartbeats | A depot that does not form. [Ended](bugs/log/founder-without-disk-holds-up-depot.md) in 0.8.0 |
| A Kafka partition has no leader at a first start or a rewind | The other partitions wait. [Ended](bugs/sources/offline-partition-holds-up-the-others.md) in 0.8.0 |

## Seen, but not explained or not repeated

- Enums' marks reach a device as trailing spaces through a host of 0.5.0.
- `restore-repeats-commands` twice could not run on crowded cores, since its timer fired before the backup was made.
