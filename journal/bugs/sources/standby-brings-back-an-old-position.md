# A lagging standby brought back an old position

**Found by** a model, testing this round's first design of [repeats](../../repeats.md).

**How it showed.** The agent heard of a trip, and then the standby's earlier interrogation, which said closed.

**Cause.** Interrogated values were delivered unjudged, and the standby's copy of the trip was left out.

**Fix.** Such a value is a gap if another host has passed it. A gap also follows it if its host then repeats an earlier event.

**Test.** `faults/sources/standby-brings-back-an-old-position`

**Cost.** Every agent of a spool has a tail, of about 400 bytes if it is empty.
