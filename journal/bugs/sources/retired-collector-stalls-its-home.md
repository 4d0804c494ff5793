# Calls to a retired agent with many sources stalled its home

**Found by** a model, as tester.

**How it showed.** 4,000 meters went on reporting to an agent that had retired. There were 30 elections in 100 s on a busy machine, and unrelated creations failed.

**Cause.** Its tombstone held every source's mark, some MB in all, and each call decoded it whole.

**Fix.** Over 32 lanes lie in pages of their own, with their senders' fingerprints in the heap. A call reads about one page. Snapshots are as before.

**Test.** `NamesTest.aCallToARetiredAgentDoesNotDecodeAllItsLanes`, and the script.

**Cost.** About 13 bytes of heap for each such lane, which are counted.
