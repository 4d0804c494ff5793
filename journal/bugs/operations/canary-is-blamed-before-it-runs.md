# A sound canary was withdrawn for the old code's rejections

**Found by** a model that tested the fixes.

**How it showed.** Agents rejected 2 messages in 100, and 10 were allowed. The canary was withdrawn while hosts were still fetching its jar.

**Cause.** Rejections counted from when a host heard of the canary, and turns only once it ran the candidate. A receiver cannot tell which code a sender ran, so the early rejections cannot be left out.

**Fix.** Depots also count the share's turns on the old code. A canary is withdrawn by the rate among all its share's turns, and widened only by the rate among the candidate's.

**Test.** `CanaryTest.usualRejectionsBeforeTheJarArrivesDoNotWithdrawIt`, and the script.

**Cost.** A step may need more turns. Level 7.
