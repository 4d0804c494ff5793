# The console called a host safe to switch off before its depot knew of the drain

**Found by.** A model, as tester of clients and connectors, in Chromium.

**How it showed.** `GET /v1/drain` said that it was not safe. An agent then hopped there, and its breaker acted. From reading, `hopmail status` said `drained` as early.

**Cause.** Both worked it out from the count of agents alone, so [the earlier fix](drain-safe-before-depot-knows.md) did not reach them.

**Fix.** The status has `drainKnown` for each host, and both wait for it.

**Test.** `drainsARegion` in the console's tour, and `StatusCommandTest`.

**Cost.** One more field in `/v1/status`.
