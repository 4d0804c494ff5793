# An older copy of a host's folder locked nothing

**Found by.** A model, reading the assumptions of 0.5.0. A model tester showed it on real processes.

**How it showed.** A host's folder went back to a copy. After the restore it reported no loss, and a breaker acted twice.

**Cause.** An older record looks like a whole one.

**Fix.** [Only proof frees a device](../../proof-of-locks.md): a restarted host is unproved.

**Test.** `UnprovedHostsTest.aHostOnAnOlderCopyOfItsFolder`, and `faults/restore/older-host-folder-locks-nothing`.

**Cost.** That of [the rule](../../proof-of-locks.md#cost).
