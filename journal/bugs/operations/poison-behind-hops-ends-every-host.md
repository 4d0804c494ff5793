# One bad message behind queued hops ended every host on the round

**Found by** a model, as tester of the link between hosts and depots.

**How it showed.** Eight of eight hosts ended within a second, and the agent was not paused.

**Cause.** A host ran on through the mailbox behind a turn that hopped. So the bad handler ran on each host, always just after its agent had left.

**Fix.** A host runs nothing behind such a turn until its depot sends `HopWaits`, which it does when the hop has to wait or has failed. A host that dies before the agent's arrival has committed now counts against it too.

**Test.** `BlameTest.aMessageThatWaitsBehindHopsRunsOnlyWhereTheyEnd`.

**Cost.** When a hop waits or fails, the agent's next turn is one commit later, and each turn meanwhile costs one small frame. Not measured.
