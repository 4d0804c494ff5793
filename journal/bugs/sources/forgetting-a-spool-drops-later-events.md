# Forgetting a spool dropped later events

**Found by** a model, testing 0.7.0.

**How it showed.** After `hopmail sources --forget`, every event was `too-old`, and the agent heard nothing.

**Cause.** One event had been stamped 2070, and a forgotten source takes only later records.

**Fix.** A record's time is no later than when the spool took it. Any dead letter but a retired agent's is followed by a gap.

**Test.** `faults/sources/forgetting-a-spool-drops-later-events`

**Cost.** None. A mark that has such a time from before level 9 must be forgotten with `--accept-repeats`.
