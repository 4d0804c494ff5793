# A drain refused the commands of an agent that had arrived paused

**Found by** a model, as fixer of [parked agents' commands](parked-command-acts-at-new-leader.md), whose fix caused it. It has no script.

**How it showed.** In the simulator, an agent hopped with two commands for its destination, and was paused before `onArrival`. The host was drained during
the first. The second was refused.

**Cause.** An agent that had yet to run on a host was taken to have come after the drain.

**Fix.** An agent's effects keep the incarnation of their last release. A release under the present one shows any leader that it came before the drain.

**Test.** `DrainSafetyTest.aDrainFinishesTheCommandsOfAnAgentThatArrivedPaused`.

**Cost.** One more number in an agent's image. Not measured.
