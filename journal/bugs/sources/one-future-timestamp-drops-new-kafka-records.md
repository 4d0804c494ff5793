# One fast clock made new records pass for duplicates

**Found by** a model, testing 0.5.0.

**How it showed.** After Kafka had lost its log's end, 20 new records under old offsets were acknowledged and dropped.

**Cause.** A record that could not be compared was measured against the latest time ever seen.

**Fix.** It is measured against the last record's time, and if it is later it needs the rest of its replay as evidence. The bridge also notes which offsets Kafka is using again, and keeps each uncompared duplicate there as a dead letter. A first try waited 5 s for that evidence, and the script found no dead letters yet. Kafka has such records at hand, so it now gets 1 s. Capping the time at the depot's clock was rejected: each replay from a fast device would have been called new.

**Test.** `SourceReceiptsTest.oneFastClock…`, `BridgeTest.anUncomparedDuplicate…`

**Cost.** Level 7.
