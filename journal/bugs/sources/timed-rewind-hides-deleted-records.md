# A rewind to a time reported no gap if the oldest record left was older

**Found by** a model, reading the code.

**How it showed.** Kafka had deleted offsets 0 to 19, and offset 20 had an early timestamp. The bridge went on from 21 in silence.

**Cause.** It took that timestamp as a bound for the deleted ones, but timestamps need not rise.

**Fix.** Each rewind reports what Kafka has deleted, as a rewind to the start did.

**Test.** `KafkaStartTest.anEarlyTimestampDoesNotVouch…`

**Cost.** After a restore, a topic with a retention gives one `gap` for each partition, though nothing may be missing. Nothing that Kafka keeps tells the two cases apart.
