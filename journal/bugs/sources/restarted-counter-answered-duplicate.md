# New records with no time were answered `duplicate`

**Found by** a model, testing 0.5.0.

**How it showed.** A counter started again, and 11 of 11 new records were acknowledged and dropped.

**Cause.** A record that could not be compared was a duplicate unless its time was later than all. One with no time always passed.

**Fix.** Such a record needs other evidence. `client/Replay` holds it until its run has risen through all the latest 16 records, and otherwise answers `too-old`. Always answering `too-old` was simpler, but one lost answer would then have made 232 dead letters of a batch of 256. A bridge also remembers what it has lately delivered, since a broker repeats that after a reconnection.

Since level 8, a source [must declare its restarts](../../source-epochs.md#a-source-that-declares-nothing), which replaces all of that.

**Test.** `UndeclaredSourcesTest`, and the fault script of this name.

**Cost.** Old records with no time are `too-old` if they are replayed one by one. A bridge waits 1 s (Kafka) or 5 s (MQTT) before it keeps one as a dead letter. A device whose counter and clock both start again can still pass.
