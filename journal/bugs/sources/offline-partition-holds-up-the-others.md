# A Kafka partition with no leader held up the others

**Found by** reading 0.6.0.

**How it showed.** At a first start or a rewind, the bridge asked for that partition's offsets on the thread that reads all partitions.

**Cause.** It started every partition that it was assigned.

**Fix.** One that the topic's description gives no leader stays paused until it has one.

**Test.** `KafkaClientsTest.aPartitionWithNoLeaderHoldsUpNoPoll`, with a mock consumer, and the script.

**Cost.** None.
