# An equal event was dropped after 256 others

**Found by** a model, testing 0.7.0.

**How it showed.** A signal went valid, invalid and valid again under one time. The third was acknowledged and dropped, with no fault and no gap.

**Cause.** The connector remembered 256 events and the spool 1,024. What the first had forgotten, the second took for a repeat.

**Fix.** Both caches have gone. A repeat is [known by its place](../../repeats.md).

**Test.** `faults/sources/equal-event-is-dropped-after-256-others`

**Cost.** None.
