# The hints of many depots could add up to a server's whole budget

**Found by** a model, from reading the code. No server was seen to run out of memory.

**Cause.** Each depot's hints could grow to a 64th of the budget, outside that budget, however many depots the server had.

**Fix.** Together they may take an eighth. Nothing changes for a server with up to eight depots. On one with more, an evicted hint costs a letter a detour by the home.

**Test.** `HintsTest.theHintsOfManyDepotsTakeAnEighthOfTheirServersBudget`.
