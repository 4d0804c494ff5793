# A salvage called agents lost that had retired

**Found by** a model tester of 0.8.0.

**How it showed.** With a home that was older than the depots, the question listed agents as lost that had retired since.

**Cause.** Every name that a home had as alive, and that no depot had, counted as lost.

**Fix.** An agent enters a depot only in a parcel. If every depot is there and no parcel is missing, such names are listed apart, as probably retired. They are retired as before.

**Test.** `SalvageTest.anAgentThatRetiredAfterItsHomesLogEndsIsNotCalledLost`.

**Cost.** None. In the JSON report they are under `perhapsRetired`.
