# A dispatcher of small jobs looks like a cascade

While memory is short, a turn that answers an agent with several small messages may be either. A dispatcher must go on to the mail behind it, whose results
free the memory. In a cascade all of that mail multiplies too. Only running a sender's message tells which, and that costs a load of the agent.

So such an agent first waits whole, and then may pass over eight more senders every 10 s (`PassQuota`). By then a cascade's outboxes are past their allowances, and no load
lets a burst through. [The bug](bugs/memory/dispatcher-of-small-jobs-deadlocks.md) has the costs.

These are runs of the 30 agents of `MemoryBudgetTest.aCascadeStopsShortOfTheBudget`, on a budget of 8,192 KiB, at two or three starting times.

| Senders that may be passed over | Most held, KiB | Other effects |
|---|---|---|
| None | 7,534, in one run | The dispatcher waits for good |
| Any number, at once | 8,135 to 8,171 | 900 loads in the first second, and calls for mail without end |
| Two at once, and more later | 7,834 to 8,410 | |
| That, with no allowance while a sender is passed over | 7,783 to 8,388 | |
| **None at once, and more later** | 6,844 to 7,534 | The same 900 loads, over a minute |

Telling the two apart by their messages' types or sizes was not built: a dispatcher's results may all be in its workers' outboxes, where its depot cannot see them.
