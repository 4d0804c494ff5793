# A mesh that noted a few hundred bytes a turn waited for good

**Found by** a model, as tester of the rules for held agents.

**How it showed.** Four agents passed 12,000 tokens of 20 kB on twice, and noted 300 bytes at each turn. They stopped with none done, and 54 MiB of the budget free.

**Cause.** The tokens filled memory, and only their last turns would free it. The notes were over a 64th of a token, so only each agent's allowance paid for them.

**Fix.** A turn that hands its message on to another agent, and adds at most an eighth of it, goes on while an eighth of the budget is free.

**Test.** `WaitsEndTest.aMeshThatFillsMemoryFinishesThoughEachTurnNotesOverA64thOfItsMessage`.

**Cost.** Such agents can take half of the reserve, which brings others' allowances down to 4 KiB. A mesh whose notes need more than that still waits, with its alerts.
So does [one that begins past seven eighths](../../mesh-past-the-reserve.md). Not measured on real processes.
