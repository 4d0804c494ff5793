# A replaced host left no lock

**Found by.** A model tester of 0.5.0.

**How it showed.** A host worked a breaker after the backup and was removed. After the restore nothing named it, and its heir worked the breaker again.

**Cause.** The restore dropped the host from the map, so nobody waited for its report.

**Fix.** [Only proof frees a device](../../proof-of-locks.md): a host that is dropped or removed before it has reported leaves a lock, and so does each of its registered devices.

**Test.** `UnprovedHostsTest.aDeviceIsNotRewiredFromUnderItsLock`, and `faults/restore/replaced-host-leaves-no-lock`.

**Cost.** That of [the rule](../../proof-of-locks.md#cost).
