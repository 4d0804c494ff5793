# A gap stood for an event that came after it

**Found by** a model, testing this round's first design of [repeats](../../repeats.md).

**How it showed.** The agent had a gap for a breaker's opening, and heard nothing of its closing within that second.

**Cause.** One gap stood for all that its host took within a second.

**Fix.** It stands only for the events of one call.

**Test.** `faults/sources/early-gap-stands-for-a-later-event`

**Cost.** A backlog that is withheld gives a gap for each call.
