# A salvage lost mail that was acknowledged at its question

**Found by** a model tester of 0.5.0.

**How it showed.** Two of a depot's three servers were frozen as a salvage began. They woke while it waited for "yes", and acknowledged ten messages, which it then dropped.

**Cause.** It paused only the servers that had answered, and never asked whether the others could serve without them.

**Fix.** The question names silent servers. If they are a majority of some group, the restore is refused unless the operator says that they are off. It asks them once more before it announces, and stops if one answers.

**Tests.** `StrayServersTest.aSalvageNamesSilentServersAndStopsIfTheyReturnAtItsQuestion`, and the fault script of this name.

**Cost.** Such a restore waits out one more timeout.
