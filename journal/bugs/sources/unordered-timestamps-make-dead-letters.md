# A replay of Kafka made dead letters if its timestamps were out of order

**Found by** a model, reading the code.

**How it showed.** The last of 6,000 records was from a slow clock. After a rewind or a kill, 5,855 of them were `too-old`.

**Cause.** A record that is later than the last [needs the rest of its replay](one-future-timestamp-drops-new-kafka-records.md) as evidence. The records that awaited that filled their partition's share, so the rest never came.

**Fix.** Kafka can vouch by its leader epochs that its log is unchanged up to a place that the group has read. Below that place such a record is only logged. The place is the offset before a rewind,
or how far the bridge has noted that it read. A looser rule in the agent was rejected, since new records under reused offsets would pass it.
What was read past the committed offset and not noted, or noted on another machine, can still be a dead letter that says `maybe`.

**Test.** `BridgeTest.aReplayNeedsNoMoreProof…`, `KafkaStartTest.onlyALeaderEpoch…`

**Cost.** Up to five small synced writes a second while records are unsettled.
