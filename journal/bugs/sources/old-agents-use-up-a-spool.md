# Old agents used up a spool

**Found by** a model, testing 0.7.0 (K9, R6).

**How it showed.** An empty spool acknowledged and dropped 104 events, and its `spool-loses` alert stayed.

**Cause.** It counted every queue that it had ever had. The connector took that refusal for a reported gap, and no notice ever lowered the count of losses.

**Fix.** At the limit, the queue that has been idle longest is given back with its files. If none is idle, the event is refused with an exception that is not acknowledged, and counts as no loss.

**Test.** `faults/sources/old-agents-use-up-a-spool`

**Cost.** A pair that comes back after that begins with a gap.
