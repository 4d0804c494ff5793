# A mesh jammed for good if its agents' state grew by a few bytes

**Found by** a model, as tester of [the earlier fix](mesh-of-four-jams.md).

**How it showed.** Four agents passed tokens of 500 KiB on one for one, and counted them by sender. None of 768 finished. Each agent waited to add 1 KiB.

**Cause.** A turn that grew at all was charged with its agent's whole outbox, which waited for agents that were held in the same way.

**Fix.** A turn that sends no more than it consumes is judged by its state's growth alone. One that adds at most a 64th of its message, to state or to mail, may also draw on a pool: a 128th of the budget for each depot and shortage.
That passed the script, but not the simulator's mesh. There two depots took the same spare room at once and reached 71 MiB of 64, and no mail was fetched past held orders with less than an eighth free.
Now it is fetched until an eighth past the budget, as it already was for an empty mailbox.

**Test.** `WaitsEndTest.aMeshThatFillsMemoryFinishesThoughEachTurnAddsALittle`. `aMessageThatGoesRoundForEverGrowsItsAgentOnlySoFarWhileMemoryIsShort` holds the pool to its size.

**Cost.** Each depot can take a 128th of the budget more, even past the budget. State that outgrows both the pool and its allowance still waits, with the mail behind it.
The burst past the budget is older than this fix, and remains. By reading, one of more than an eighth would still stop the mesh. Not modelled, and speed was not measured.
