# An agent waited for room that only it would free

**Found by.** Reading. It was a known issue of 0.5.0, with two failing scenarios.

**How it showed.** A collector's samples filled the heap, and another sender's order to flush waited behind them for ever.
A reporter's mail to a missing name filled the disk, and the timer that would create that name never fired.

**Cause.** A mailbox was sent to its host in one order, though order is promised only for each sender. Timers passed a waiting message only if their agent
had no backlog. And the creating turn would have waited too, since it sends a letter.

**Fix.** `Passes` sends other senders' mail one message at a time, and leaves out each sender whose turn must wait. The mailbox takes one more share for them.
Held timers get a pass each time they are
twice as late. A letter that creates a name for which mail waits needs only the last room. `FirstMessage` now lasts until the creating message is handled, so that nothing passes that.

The first try went through all senders every 10 s, and `WaitsEndTest.aCascadeComesToRest` failed. A sender is now tried again only after a turn has committed.

**Not fixed.** If the freeing message follows from the same sender, order forbids it to pass, and the first does not fit. One timer that waits for room still holds the agent's others.
Senders whose mail frees nothing can use up that share first, and an agent's mail that was refused earlier is not called for again.
In a mailbox of over 64 MiB, about one sender in sixty is not seen among the spilled mail of one that waits.

**Test.** `PassesTest`, and `FirstMessageTest.norDoesItAfterALongWait`.

**Cost.** Mail passes only from level 7. Each sender that is tried costs a load of the agent, at most one a second.
An agent that another created below level 7 has no record of its first message, so there that message is told by its time.
