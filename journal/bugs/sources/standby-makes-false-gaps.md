# A healthy standby caused gaps

**Found by** a model, testing this round's first design of [repeats](../../repeats.md).

**How it showed.** When two events had one time, the next repeat was a gap.

**Cause.** Any event that was not later than the last counted as out of place.

**Fix.** It does only if another host has entries that this one has not reached.

**Test.** `faults/sources/standby-makes-false-gaps`

**Cost.** None.
