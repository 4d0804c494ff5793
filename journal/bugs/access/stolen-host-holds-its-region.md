# A stolen host key could hold its region at any time after a restore

**Found by.** Reading [an earlier fix](../restore/late-host-stops-the-fleet.md). It was a known issue.

**How it showed.** In the simulator, a host offered a new hold on its region with each session, and each was placed.

**Cause.** A depot took holds from a host for as long as its era was a restored one.

**Fix.** From level 9 the depot records each host's first offer. Any hold that it offers later becomes one hold on that host alone. That keeps what a returning old disk knows, and a thief could stop that host anyway.

**What cannot be fixed.** A key that is stolen before its host returns can make that first offer. It says all that the host would.

**Test.** `RestoredHoldsTest.aHostThatHasHandedInItsHoldsCanThenHoldOnlyItself`, which failed before.

**Cost.** One record and one name for each host of a restored cluster.
