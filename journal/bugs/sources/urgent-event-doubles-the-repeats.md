# An alarm ahead of the repeats doubled them

**Found by** a model, testing this round's first design of [repeats](../../repeats.md).

**How it showed.** A station sent a new alarm before three repeats, and all three acted again.

**Cause.** The first newer event ended the search for repeats.

**Fix.** It only narrows the search to what the station's window can hold. An agent's tail also looks for an event that is older than its newest.

**Test.** `faults/sources/urgent-event-doubles-the-repeats`

**Cost.** A new event that equals one in that window is a gap. After a restart of the host the window is 1,012 events.
