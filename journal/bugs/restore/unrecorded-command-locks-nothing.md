# A command that a disk had missed locked nothing

**Found by.** The simulator, on seed 3407. A model tester of 0.5.0 showed it on real processes.

**How it showed.** A host with a read-only disk worked a breaker and was switched off. After the restore its disk looked whole, and the breaker acted again.

**Cause.** Only the roster knew of the gap, and the restore took that back.

**Fix.** [Only proof frees a device](../../proof-of-locks.md): no disk vouches for anything, and the gap's protocol is gone.

**Test.** `UnprovedHostsTest.aHostWhoseDiskMissedACommandAndLooksWhole`, and `faults/restore/unrecorded-command-locks-nothing`.

**Cost.** That of [the rule](../../proof-of-locks.md#cost).
