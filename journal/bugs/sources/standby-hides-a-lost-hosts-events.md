# A standby hid the loss of a host's events

**Found by** a model, testing this round's first design of [repeats](../../repeats.md).

**How it showed.** A host died with an event in its spool, and its standby went on. Its removal gave no gap. If it came back, its event came out of order.

**Cause.** The agent knew only the last host that had fed it, and looked for no overtaking beside a standby.

**Fix.** `Feeder` keeps each host whose turn has ended with no gap. An event that another host has passed is a gap.

**Test.** `faults/sources/standby-hides-a-lost-hosts-events`

**Cost.** A host's name for each standby, in each agent.
