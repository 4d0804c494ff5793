# A compressed backlog exhausted the Kafka bridge

**Found by** a model, testing 0.5.0.

**How it showed.** 3,000 records of 200 kB filled a heap of 512 MB at each start.

**Cause.** One poll unpacked up to 10,000 records, and all were kept.

**Fix.** A poll takes 32. What is half past a partition's share is left in Kafka, and fetches shrink as partitions grow.

**Test.** `KafkaBridgeTest.recordsThatUnpack…`

**Cost.** More polls. The rate was not measured again.
