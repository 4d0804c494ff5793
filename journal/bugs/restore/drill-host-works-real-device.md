# A drill worked a real device

**Found by.** It was a known issue of 0.5.0. A model tester showed it on real processes.

**How it showed.** After the drill's `unlock`, its host worked the real breaker a second time.

**Cause.** `init --like` could not tell a drill from a move, and gave both the real connectors.

**Fix.** `init --like` needs `--drill` or `--take-over`. A drill inherits no connector, and refuses one with a real address. Its hosts take none from a flag or from a live host's folder. A real address that is spelt differently, or that the old cluster's folder lacks, still cannot be told from a stand-in's.

**Test.** `DrillTest`, and `faults/restore/drill-host-works-real-device`.

**Cost.** Scripts that call `init --like` need one of the two flags.
