# Each election let a stuck agent's mailbox grow by 20,000 messages

**Found by** a model, tracing why `blocked-agents-starve-neighbours` could not run.

**How it showed.** In the simulator, a blocked agent had 62,551 messages after its depot's leader had been killed twice.

**Cause.** An agent counted as absent until its host had resumed its session, and any absence excused its whole mailbox.

**Fix.** A host that is connected and welcomed is not absent. Each message is excused as it is saved during an absence.
Mail that a new leader finds is all excused only if it has not yet loaded the agent, and that is paused, resting or parked, or its host is down or missing.

**Test.** `BackpressureTest.anElectionGivesAStuckAgentNoMoreRoom` and the three after it.

**Cost.** A leader does not inherit the excuse. After an election, an agent that is working off an absence's backlog takes new mail only as it handles the old, as after a move.
In the test one burst was refused, and its sender kept its rate. A client can get `OVERLOADED` in that moment.
