# A client gave up on a balancer

**Found by.** It was a known bug of 0.7.0.

**How it showed.** Six picks of dead servers in a row ended `Hopmail.connect` (K60).

**Cause.** Every failed dial counted toward giving up early.

**Fix.** A dial that is accepted and then dropped does not count, so such a seed is tried until the timeout.

**Test.** `faults/clients/balancer-of-mostly-dead-servers`.

**Cost.** A port that only hangs up takes the whole timeout to fail. [A later fix](balancer-passes-on-refusals.md) covers refusals.
