# A backlog that was passed on to many idle neighbours overran the heap

**Found by** a model, from reading which mail can spill, and then in the simulator.

**How it showed.** A relay had a backlog on disk, and passed three messages to each of 2,500 paused agents in its district. Its servers then held 12 MiB, of a budget of 8.

**Cause.** A turn that sends no more than it consumes did not wait. But mail inside a district goes straight to its mailbox, and a mailbox under 4 KiB never spills.
The [rule for outboxes](scattered-backlog-overruns-heap.md) did not see such mail.

**Fix.** In the last sixteenth of the budget, an agent may write 64 letters to such mailboxes of agents that are absent or wait to grow. It then waits until
there is room, or until its receiver runs. A turn that frees more state than it sends does not wait, since it may be the only way to make room. Spilling short mailboxes was considered. It would put a write and a read on the path of ordinary mail whenever the heap is short.

**Test.** `ShortHeapTest.aBacklogThatIsPassedOnToPausedNeighboursStaysOnDiskUntilTheyRun`, and `onePausedNeighbourDoesNotHoldUpARelayThoughOthersHaveFilledTheHeap`.

**Cost.** The relay's mail for agents that do run waits too.
