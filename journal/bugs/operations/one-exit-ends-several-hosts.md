# One call of System.exit ended four hosts

**Found by** a model, as tester of stress and limits, from a known issue.

**How it showed.** Four hosts ended before the agent was paused.

**Cause.** The host knew that its own code had called `exit`, and told nobody whose.

**Fix.** The shutdown hook finds the thread that is inside `Runtime.exit`, reports its turn as a fatal failure, and waits up to 5 s for that to commit. The agent is paused at once. `Runtime.halt`, a full heap, an exit on a thread of the agent's own, or a depot that is out of reach still take four hosts.

**Test.** `BlameTest.aHandlerThatCallsExitEndsOneHost`, and `DeployedCodeTest.aHandlerThatCallsExitEndsItsHostWithoutADrain` on real hosts.

**Cost.** A new component of `Failed` in format 4.
