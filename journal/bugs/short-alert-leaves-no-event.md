# An alert that lasted under 5 s left no event

**Found by.** A model, from the notes on events.

**How it showed.** An agent was paused and resumed, and `hopmail events` had no word of it.

**Cause.** A leader compared two passes over its alerts, 5 s apart.

**Fix.** An agent's pause, rest, held turn or failing command is recorded when the agent is reviewed, which follows each record that changes it. The alerts of the depot and its hosts are looked for twice a second. Alerts about waiting mail and hops are still found only by the pass: checking an agent's queues at each change would be quadratic.

**Test.** `ShortAlertsTest.aPauseThatEndsAtOnceIsAnEvent`. `aShortWaitForAnUnknownReceiverIsAnEvent` still fails.

**Cost.** Three tests in each review, and a pass over the district's hosts twice a second.
