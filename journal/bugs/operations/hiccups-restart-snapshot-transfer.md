# A pause of 3 s restarted a snapshot's transfer

**Found by** a model, as tester of the log.

**How it showed.** On a line that paused for 3 s in every 15, the snapshot never arrived.

**Cause.** After 2 s without progress the leader took its next snapshot, which replaced the one being sent.

**Fix.** It waits for 30 s, which it can afford now that [waiting keeps few segments](../memory/slow-transfer-fills-leaders-disk.md).

**Test.** `RaftTest.aPauseOfItsLineDoesNotLetTheLeadersNextSnapshotSpoilATransfer`.

**Cost.** None.
