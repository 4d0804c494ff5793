# Many stuck agents exhausted a bridge's heap

**Found by** a model tester of the fix for [a stuck agent](stuck-agent-stops-the-bridge.md). No release had it.

**How it showed.** With 900 agents that each refused a message of 300 kB, an MQTT bridge ran out of memory, and again at each start.

**Cause.** Every agent's first file stayed in memory while it was refused, and no budget counted it.

**Fix.** About 16 MiB are sent from disk at a time. While others wait for that room, an agent that has refused for 10 s goes to the back of the queue. Past 50,000 agents, the disk counts as full.

**Test.** `BridgeTest.stuckAgentsTakeTurnsInMemory` and `aLaterTurnLeavesOut…`, and the fault script of this name.

**Cost.** An agent that takes mail again waits a little over 10 s for each 16 MiB of other stuck agents' first files.
