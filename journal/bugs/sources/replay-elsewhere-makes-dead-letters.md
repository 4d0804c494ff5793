# A Kafka replay on another machine makes dead letters

**Found by** a model, testing the bridges. **Open.**

**How it shows.** Timestamps are out of order, the replay is longer than the bridge's memory, and delivered records are listed as `too-old`.

**Cause.** How far the last bridge had read is noted only in its own `FILE.state`.

**Not taken.** The committed offset's note could carry that, but a bridge of 0.5.0 that took the partition over would then replay the whole topic. Trusting every record of the committed leader epoch
could drop a record in silence after two unclean elections, which is worse than a true dead letter.

**Test.** `replay-elsewhere-makes-dead-letters` is expected to fail.
