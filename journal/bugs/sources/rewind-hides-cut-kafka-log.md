# A rewind hid that Kafka had cut its log

**Found by** a model, testing the fixes of the bridges. 0.5.0 has it too.

**How it showed.** One outage cost Kafka 50 records and led to a restore. The rewound bridge wrote no `gap`, and took new records under those offsets for duplicates.

**Cause.** Kafka reports a cut only to a reader at the old offset, and a rewind left that place unchecked.

**Fix.** The bridge first has Kafka check the stored offset, and compares it with the log's end. It keeps the range of reused offsets through the rewind.

**Test.** `KafkaStartTest.aRewindHidesNoCutOfTheLog`

**Cost.** Two calls for each partition that is rewound.
