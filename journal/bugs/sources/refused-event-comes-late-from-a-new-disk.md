# A refused event came late from a new disk

**Found by** a model, reading the code. It was a known issue.

**How it showed.** A full disk refused e2 and kept e3. The spool was lost, the station repeated both, and the agent got e2 after e3.

**Cause.** Only the lost spool knew what it had refused.

**Fix.** A gap for refused events says so to the depot (`source/Refusals`). At the start of another boot's connection, an event that the tail lacks is then a gap, unless its time is after those that followed the refusal.

**Test.** The script, and `SpoolTakeoverTest`. `EventsOnce` has lost its excuse for this.

**Cost.** After both faults, an old event of low priority that the station had never sent is a gap too.
