# The emergency stop ended each leader in turn

**Found by** a model tester of 0.7.0.

**How it showed.** 580,000 commands waited. Servers of 1 GiB ended seven times in 54 s.

**Cause.** One step proposed the end of every command, each with its own copy of the hold's label.

**Fix.** Agents take turns. A review may give commands up only while under 2,048 such records are uncommitted (`effect/Endings`). That covers deadlines and stranded commands too. An agent that waits for its turn has no command released.

**Test.** `LongListsTest`, and the script.

**Cost.** The outcomes of a mass refusal come over some seconds. The hold binds at once, as before.
