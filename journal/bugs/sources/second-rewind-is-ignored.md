# A second rewind did nothing

**Found by** a model, testing 0.5.0.

**How it showed.** After a rewind that was too short, `--rewind-to start` was ignored in silence.

**Cause.** The option counted only for an offset of another era.

**Fix.** The offset's note keeps the time of its rewind, and an earlier one rewinds again.

**Test.** `KafkaBridgeTest.anEarlierRewind…`, `KafkaStartTest.theSameRewind…`

**Cost.** A bridge of 0.5.0 takes such an offset for an operator's, and goes on from it.
