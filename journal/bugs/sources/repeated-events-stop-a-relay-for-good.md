# Repeated events stopped a relay for good

**Found by** a model, testing 0.5.0.

**How it showed.** After an outage each new event was `out-of-order`, behind one that had been acknowledged.

**Cause.** Copies filled the host. A copy that was refused made its position owed, though the first copy was then saved.

**Fix.** A repeat shares the receipt of the copy that waits, and takes no room. A copy can still be refused just after the first has settled. So an idle writer lets the depot judge whether the owed position has passed.

**Test.** `SourceReceiptsTest.repeatsOfWaitingRecords…` and `aRefusedCopyOfASavedRecord…`

**Cost.** The first `out-of-order` takes a call.
