# A depot kept up to three times what it counted

**Found by.** `CountedSizesTest`. A model, as tester of 0.5.0, pointed to devices' names.

**How it showed.** With long names outside Latin-1, open lanes and commands took three times their count. Skips' texts and remembered orders were not counted at all. Nor were the roster's join tokens, of which 20,000 could have 1 MiB each.

**Cause.** Each had a flat estimate, or none.

**Fix.** A depot counts those names, texts and orders apart from the footprints by which parcels are cut, so no format changes. The roster counts tokens, and refuses one for which it has no room.

Receivers' queues, audit trails, homes and the rest of the roster [came later](roster-and-audit-are-not-counted.md).

**Test.** `CountedSizesTest` measures a follower's objects with JOL, and fails for a new part of an agent that it does not know. `RosterTest.tokensAreCountedAndRefusedPastTheBudget`.

**Cost.** Growth waits a little sooner.
