# A shared connector was free once the old hosts were gone

**Found by.** A model tester of 0.5.0.

**How it showed.** After a restore the destroyed hosts were revoked, and a new one sent a lost command again.

**Cause.** A shared connector was locked only for a host from before the restore, or while one was unheard.

**Fix.** [Only proof frees a device](../../proof-of-locks.md): it is locked whoever names it, while the restore is open.

**Test.** `UnprovedHostsTest.aSharedConnectorThatOnlyANewHostNames`, and `faults/restore/shared-connector-unlocked-once-old-hosts-are-gone`.

**Cost.** That of [the rule](../../proof-of-locks.md#cost).
