# A ring of agents filled every queue in it, and stopped for good

**Found by** an earlier round's models, and shown by one as tester under stress.

**How it showed.** Three agents passed each of 512 messages of 512 KiB twice round a ring. None was done after 100 s.

**Cause.** Each handler waited for room in its queue for the next agent, whose mailbox was full. Caps can wait on each other.

**Fix.** An agent that has been blocked for 5 s sends a probe along its full queue, and only blocked agents pass it on.
If it comes back, each member commits a `Ring`. While it has one, it handles only its predecessor's mail, its mailbox takes
that mail past the cap, and its queue for its successor has one cap more. So no new work enters, and the ring drains. The
`Ring` ends after a quiet second, or after 40 s so that other mail has its turn.

The first proposal only doubled the caps, which fails once the orders outgrow memory. `models/credits.cpp` shows that each
of the three parts is needed. A chain that ends at a paused agent returns no probe, and keeps its caps.

**Test.** `RingsTest`, also across a new leader and a move, and for a chain that must stay capped.

**Cost.** A jam lasts about 6 s, and each member is loaded twice. A ring that is fed steadily jams again each time that
its queues fill. Agents that multiply their mail get one more cap for each jam, until half of the budget is used or one of
them nears 256 MiB. There they stay jammed, with all their mail, where before they stopped at 64 MiB each. Format 4 gains
a record and a field of an agent's image.
