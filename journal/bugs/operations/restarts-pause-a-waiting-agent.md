# Restarts of its host paused an agent that only waited for room

**Found by** a model, as tester of stress and limits, from a known issue.

**How it showed.** The agent was paused because "its host died 2 times while it handled" a message whose handler was not running.

**Cause.** An announced turn stayed announced after it had been abandoned.

**Fix.** The host reports an abandoned turn, and a record clears the announcement. So does any detachment, and a turn that the leader holds for memory. A suspect that waits for room is run again without cause every 25 s, and not every 400 ms. Four power cuts in a row during one unfinished handler still pause its agent, since nothing tells them from its own doing.

**Test.** `BlameTest.restartsDoNotPauseAnAgentThatWaitsForRoom`.

**Cost.** A new frame, and a new record in format 4.
