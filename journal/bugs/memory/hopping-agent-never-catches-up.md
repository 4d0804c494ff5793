# An agent that had to keep hopping never caught up

**Found by** a model, in the record check of 0.5.0.

**How it showed.** Agents stayed unanswered for minutes after a fault. In the simulator, an agent kept up with 200 messages a second, of which five needed a command in another district.
It was paused for 15 s, and 50 s later it was 9,601 messages behind.

**Cause.** A hop between depots copies the mailbox, and a hop that a command waits for [cannot be held](../operations/backlog-outruns-blame.md). Past some length of backlog the hops were too slow for the load, so the backlog grew, and they got slower still.

**Fix.** An agent that lands with a message which it has carried through four moves has a thirty-second of the usual cap on its mailbox, until it has stayed for 10 s. New mail waits with its senders, where no hop copies it, so each hop is cheaper than the last.

**Test.** `CarriedBacklogTest`, which counts from the send. Its sender makes up for any time that it was held back.

**Cost.** Such an agent's clients are refused with `OVERLOADED` from 625 messages or 1 MiB, and its senders' timers are held sooner. What had gathered before is still carried until it is worked off.
Senders in its own district pass the lower cap, unless they have mail waiting. No format changes.
