# A dispatcher still deadlocked if three agents sent its orders

**Found by** a model, as tester of [the earlier fix](dispatcher-and-workers-deadlock.md).

**How it showed.** It stopped with 486 of 1,020 orders taken and none done. With two senders all were done.

**Cause.** Only two agents' mail could be passed over, and 64 senders' in all. The next took the dispatcher off its host, with the results behind it. So did any agent's order whose job was smaller than the allowance.

**Fix.** Any number of senders may be passed over. A small turn counts as part of a cascade only if it sends several messages. [A later fix](dispatcher-of-small-jobs-deadlocks.md) ends that wait too.

**Test.** `WaitsEndTest.resultsPassTheOrdersOfManyAgents`, with 3 senders, with 100, and with jobs of 3,000 bytes.

**Cost.** A load of the agent each time that a sender is passed over, now for any number of them, and a small record on the leader for each. Not measured.
