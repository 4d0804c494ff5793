# A new equal event was dropped after a reconnection

**Found by** a model, testing 0.7.0.

**How it showed.** Fifty new frames after a lost connection, an event that equalled an earlier one was acknowledged and dropped.

**Cause.** Any event that was new on its connection could pass for a repeat, however late it came.

**Fix.** From a connection's first newer event on, [all are new](../../repeats.md).

**Test.** `faults/sources/new-equal-event-is-dropped-after-a-reconnection`

**Cost.** An equal event that comes before any newer one becomes a gap.
