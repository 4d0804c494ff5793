# A record that never acted could still be answered `duplicate`

**Found by** a model, reading the first fixes of sources.

**How it showed.** In three ways: a client gave a record up and ended, a reader skipped one without a word, or a device's counter and clock both started again.

**Cause.** Between its first 8 and latest 16 records an agent knew only what clients had told it, and the latest time.

**Fix.** The agent keeps its own evidence. It has the positions that it saved, as stretches, which is exact for life for a counter with few gaps, and otherwise goes back 256 bytes.
It keeps 32 first records, and the earliest time of the rest. A record that falls between the first ones, and was not given up, counts as a restart.

**What cannot be fixed.** Suppose that an agent always told a replayed record from another one under its position. Asking it about each position would then recover a bit of every record that it ever had,
so its memory would grow without end. Seeing the rest of the replay does not help: the bits can be recovered from the last one backwards. So with bounded memory, either some old replays
are `too-old`, or some records that break the source's rule are `duplicate`. Records with no time get the first. Those with a time get the second, or each rewind of Kafka would make a dead letter of nearly every record.

**Test.** The five cases of `SourceReceiptsTest` from `aRecordThatWasGivenUpByAClientThatThenEnded…` on.

**Cost.** Level 7. A mark grows by up to 570 bytes. A reader that silently skips one of an agent's first 32 records, and replays it later, makes that source's uncompared replays `too-old`.
