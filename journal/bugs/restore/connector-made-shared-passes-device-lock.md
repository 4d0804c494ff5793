# A connector that was made shared passed a device's lock

**Found by.** A model tester of 0.5.0.

**How it showed.** A breaker was listed as locked. Its connector was made shared, and the repeat was sent.

**Cause.** A shared connector's command ignored its host's locks.

**Fix.** A host's locks cover all its commands, and a newly shared connector is locked while the restore is open.

**Test.** `UnprovedHostsTest.aLockedDeviceWhoseConnectorIsMadeShared`, and `faults/restore/connector-made-shared-passes-device-lock`.

**Cost.** That of [the rule](../../proof-of-locks.md#cost).
