# A staying agent did not go back to its host

**Found by** a model, as tester of late copies and old maps.

**How it showed.** Agents that called `stay()` after a drain stayed where they had landed.

**Cause.** Their depot's old map lacked the host that they had chosen, which was taken for a removal, and nothing looked again.

**Fix.** The return waits until the map has the host, or revokes it.

**Test.** `OldMapTest.anAgentThatStaysGoesBackToAHostThatItsDepotHearsOfLate`.

**Cost.** None.
