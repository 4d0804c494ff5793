# A fast station made an old trip look fresh

**Found by** a model, testing 0.7.0.

**How it showed.** A trip that had waited 27 s had an age of 0 s, and opened the breaker.

**Cause.** The spool kept a time from the future, which the depot cut to the moment of saving.

**Fix.** From level 9 a record also has the time when the spool took it, by the host's corrected clock. Its age counts from the earlier of the two.

**Test.** `faults/commands/fast-station-makes-old-trip-fresh`

**Cost.** 8 bytes for each record.
