# A dispatcher and its workers waited for each other for good

**Found by** a model, as tester of the core.

**How it showed.** Each of 1,024 small orders became a job of 512 KiB for one of four workers, which sent as much back. It stopped with 468 taken and none done.

**Cause.** An order's turn was held for memory, which took the agent off its host. Behind that order lay the results, whose turns would have freed the memory.

**Fix.** Only the held message's sender waits. The agent stays loaded, handles other senders' mail, and is sent more of that while it has nothing else to do.
The first try passed over up to 64 senders of any kind, and a cascade then crept up to the whole budget: `MemoryBudgetTest` caught that. So only two of them may be agents, those only for a turn larger than the allowance, and mail is fetched past them only while an eighth of the budget is free. With the orders of three agents held, the whole agent waited as before. [A later fix](three-offices-deadlock-dispatcher.md) lifted those limits.

**Test.** `WaitsEndTest.resultsPassTheOrdersThatWaitForTheirMemory` and `mailFromASenderWhoseMessageWaitsForMemoryDoesNotPassIt`.

**Cost.** A load of the agent for each sender that is passed over, and a walk past that sender's mail for each message. Not measured.
