# Blocked agents stopped large mail for every other agent on their host

**Found by** a model, as tester under stress.

**How it showed.** Eight agents waited for room in their outboxes, each with a message of 4 MiB. A neighbour's message of
100 KiB was acknowledged, and not delivered until their receiver was resumed.

**Cause.** Mail that a host has been sent stays in its window of 32 MiB until a turn consumes it.

**Fix.** While an agent waits for that room, the leader loads a blocked neighbour again, which drops its mail from the
host. That one gets no large message until its backlog ends, the host has room, or its turn comes to try again: one does
every 10 s. `Stall` takes an agent for blocked after 5 s with no turn and a queue at its cap, and otherwise only once any
handler would have timed out. Agents that wait for room now also go ahead of one that has just consumed a message, or
eight with steady large mail would have kept it all.

**Test.** `RingsTest.blockedAgentsGiveUpTheirHostsRoomForMailToANeighbour`.

**Cost.** The neighbour waits up to 5 s, or 35 s if the others wait for something else than an outbox. A reload for each
agent that gives way.
