# A silent host's agents were rescued to that same host

**Found by** a model, as tester of the fixes. 0.5.0 has it too.

**How it showed.** One death counted as two losses. An agent that had hopped to the dead host heard `RECOVERED`, and never `DIVERTED` (`rescue-to-dead-host-hides-diversion`).

**Cause.** The list of live hosts was made before hosts were declared down, and used in the same tick. The second rescue then replaced the first one's arrival.

**Fix.** A host leaves that list as it is declared down. From level 7, a diversion that its agent has yet to hear of also outlasts a further rescue.

**Test.** `SilentHostTest`, and both scripts.

**Cost.** An `OldRule`.
