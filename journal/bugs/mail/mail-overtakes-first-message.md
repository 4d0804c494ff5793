# Others' mail overtook a creation's message

**Found by** a model, as tester of the core.

**How it showed.** With no fault, a new agent's timer fired while its first message, of 1 MiB, was still on the link. That message's turn then waited for memory, and another agent's mail was handled before it, in 4 agents of 5.
Twin, which the tester suspected and the simulator showed: returned mail passed it too.

**Cause.** `Deliveries.mayReorder` took more turns than incarnations as proof that the first message was handled. A timer's turn counts too. Rings and an agent crowded with returned mail ask the same method.

**Fix.** An agent records that its first message waits, until that is consumed, skipped or purged. The flag travels in parcels and snapshots.
An agent from before format 4 has no flag, so its first message could be passed after the upgrade once a timer had fired, which `UntrackedFirstsTest` shows. For every agent from before format 5,
the head of the mailbox now counts as that message if it is a client's with the mailbox's first number, or an agent's that was sent before the agent's oldest known hop. That allows a minute's difference between two depots' clocks.
Holding every such agent to strict order until it next handles a message was considered, and would leave those that memory or a ring has jammed as they are.

**Test.** `FirstMessageTest`, whose two cases of passing failed first, and `faults/mail/mail-overtakes-first-message`.

**Cost.** One more component of an agent in format 4.
