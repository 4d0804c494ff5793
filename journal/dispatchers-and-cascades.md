# A dispatcher of small jobs looks like a cascade

Open. A model found it while it fixed [a twin](bugs/three-offices-deadlock-dispatcher.md).

An agent sends a dispatcher 5,000 orders, and each becomes two jobs of 1,500 bytes. Once memory is short, such a turn is taken for part of a cascade, so the whole dispatcher waits, and with it the results that would free the memory.
`WaitsEndTest.resultsPassOrdersThatEachBecomeSeveralSmallJobs` shows it.

**Tried.** Passing over the sender of every held turn. The dispatcher then finishes, but the 30 agents of `MemoryBudgetTest.aCascadeStopsShortOfTheBudget` were still being loaded again, about 1,000 times where the test allows none. It was left out.

**Not tried.** Giving an agent no allowance for such turns while one of its senders is passed over, so that a load lets no burst through.
