# Another consumer's commit skipped Kafka records

**Found by** a model tester, by reading.

**How it showed.** If another consumer joined a bridge's group and committed, the bridge went on from that offset with no gap.

**Cause.** An offset without a bridge's note passed for an operator's.

**Fix.** Such an offset is a `gap`, unless the bridge rewinds.

**Test.** `KafkaStartTest.anOffsetThatNoBridgeHasCommittedIsAGapOnce`, with a mock consumer.

**Cost.** An operator who sets an offset gets a `gap` for each partition.
