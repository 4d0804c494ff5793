# A source's old time lowered a hopping agent's cap

**Found by** a model, reading the code.

**How it showed.** In the simulator, an agent that had moved once with one old record in its mailbox could not take 2,000 more.

**Cause.** [The lower cap](../memory/hopping-agent-never-catches-up.md) goes by when the oldest message was sent, and a record bears its own time.

**Fix.** An agent with sources keeps its mailbox's last number at each of four moves, and mail from outside is judged by its number.

**Test.** `CarriedBacklogTest.aSourcesOldRecord…`

**Cost.** Level 7, and four numbers for such an agent.
