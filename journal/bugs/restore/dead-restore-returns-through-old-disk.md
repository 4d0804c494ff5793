# A dead restore's era came back through an old disk

**Found by** the fixer of [the same through an emptied server](dead-restore-returns-through-emptied-server.md), from reading.

**How it showed.** A server went back to a disk of an earlier restored era, and met the one server of a restore that had died. Both sound servers took that era from it, and set five acknowledged messages aside.

**Cause.** Its word counted because it had data of some restored era. But that data was from before the revocation of the dead restore's server.

**Fix.** A server's word on an era is hearsay until it has data of that very era.
Believing it only among servers of its own era would keep more relays. But a greeting names one era, and its layout is frozen.

**Test.** The script, which failed before, and `ErasTest`.

**Cost.** In a cluster that has been restored before, a server that a later restore leaves out stops only once it hears from one that has the new data. Another that was left out cannot tell it.
