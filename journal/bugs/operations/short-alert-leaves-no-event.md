# An alert that lasted under 5 s left no event

**Found by.** A model, from the notes on events.

**How it showed.** An agent was paused and resumed, and `hopmail events` had no word of it.

**Cause.** A leader compared two passes over its alerts, 5 s apart.

**Fix.** An agent's pause, rest, held turn or failing command is recorded when the agent is reviewed, which follows each record that changes it. The alerts of the depot and its hosts are looked for twice a second. A second fix added held hops and overdue attempts to the review. It checks a mailbox or a single queue as that changes, and a waiting queue each time its receiver is asked for.

**Test.** `ShortAlertsTest.aPauseThatEndsAtOnceIsAnEvent`, and the four after it. A mailbox that is full for a moment has none.

**Cost.** Three tests in each review, and a pass over the district's hosts twice a second.

**In 0.8.0 (K53).** The leader also looks in the tick in which it declares a host down, a host reports lost events or an unreachable device, or overload, held senders or a lack of memory begins. `soIsAHostsAlertOfAMoment` was expected to fail, and passes.
The other alerts say that something has lasted too long. Each begins with the look that finds it, and any request for the status is such a look. The cost is a few comparisons in each tick, and two more events for each dead host.
