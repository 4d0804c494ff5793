# A paused leader made new commands old

**Found by** the simulator.

**How it showed.** In seed 48 of that build, a command with 1.9 s expired after 0.7 s, with every clock right.

**Cause.** The leader had opened an entry, and was then paused for 2.7 s. Turns that arrived afterwards joined that entry, and a command's age counts from its entry's header.

**Fix.** An entry takes no record once it has been open for 200 ms. Stamping it as it closes would make ages too short, which is the unsafe side.

**Test.** `BatchesTest`.

**Cost.** One reading of the monotonic clock for each record.
