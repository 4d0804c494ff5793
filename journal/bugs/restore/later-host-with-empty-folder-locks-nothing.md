# A later host with an empty folder locked nothing

**Found by.** A model tester of 0.5.0.

**How it showed.** A host was added after the backup, worked a breaker and lost its disk. Added again after the restore, it worked the breaker again.

**Cause.** An added host with an empty record passed for new.

**Fix.** [Only proof frees a device](../../proof-of-locks.md): each host that is added while the restore is open is locked.

**Test.** `UnprovedHostsTest.aLaterHostThatIsAddedAgainWithAnEmptyFolder`, and `faults/restore/later-host-with-empty-folder-locks-nothing`.

**Cost.** That of [the rule](../../proof-of-locks.md#cost).
