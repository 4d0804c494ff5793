# A leader with an old map drained a running host

**Found by** a model, as tester of leads from reading the code.

**How it showed.** An agent on a new host heard `DRAINED`, though nobody had drained it.

**Cause.** A host that the map lacked counted as removed.

**Fix.** It counts as removed only if the map revokes it. Otherwise its agents wait for the map, and the host then has 10 s to connect.

**Test.** `OldMapTest.anAgentOnAHostThatItsDepotHasNotHeardOfIsNotDrained`.

**Cost.** If such a host is dead, its agents are rescued that much later.
