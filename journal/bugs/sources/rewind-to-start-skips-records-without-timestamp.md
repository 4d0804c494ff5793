# `--rewind-to start` skipped records with no timestamp

**Found by** a model, testing 0.5.0.

**How it showed.** After a restore, 50 of 150 records never came, with no gap.

**Cause.** `start` was looked up as the time 0, and finding nothing meant staying.

**Fix.** `start`, or a time that finds nothing, reads from the oldest record.

**Test.** `KafkaStartTest.aRewindReads…`

**Cost.** None.
