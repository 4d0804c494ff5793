# A drain or a second hop overtook a command's refusal

**Found by** a model, in [the record check](../../record-check.md#seed-3705).

**How it showed.** A command was for the host of a hop that had failed, and should have been refused. A drain took its agent to that very host, and it acted there. So it did if the agent at once asked for that hop again.

**Cause.** The leader refuses such a command by a record of its own, and a departure that committed first made that record void. Once on that host, the command looked like any other.

**Fix.** Each record that changes an agent's host or destination first refuses what is stranded at that moment (`Stranded`). A command that names no host is stranded by a failed hop wherever its agent is. Entries of formats 1 to 4 replay as before.

**Test.** In `CommandPlaceTest`: `aDrainToTheHostOfAFailedHopLetsOnlyCommandsThatNameItAct`, and the two in which a drain or a second hop `DoesNotOvertakeTheRefusal`.
