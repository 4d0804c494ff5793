# An emptied cluster hid a host's lost disk

**Found by.** A model tester of 0.5.0.

**How it showed.** Servers and host came back on empty folders before the restore. Nothing was locked, and a breaker acted twice.

**Cause.** The emptied servers counted cuts from 0 in the old era, so the host's new record seemed to begin before the backup.

**Fix.** [Only proof frees a device](../../proof-of-locks.md): the backup does not name the new process.

**Test.** `UnprovedHostsTest.anEmptiedHostThatJoinedEmptiedServers`, and `faults/restore/emptied-cluster-hides-a-hosts-lost-disk`.

**Cost.** That of [the rule](../../proof-of-locks.md#cost).
