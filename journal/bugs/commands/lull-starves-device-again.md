# A lull cost a prompt device's command its deadline

**Found by.** A model, as tester of the fix for staggered deadlines.

**How it showed.** A device asked for a retry in 11 s, with 13 s left. A hop waited for other devices' retries, and the command ended as `UNKNOWN`.

**Cause.** [Urgent retries were spared](staggered-deadlines-hold-hop.md) only for a lull's first 10 s.

**Fix.** A command's first retry is spared, now [out of a budget](first-retries-hold-hop.md). Sparing each that had failed within a second was tried first, and [held hops again](brief-failures-hold-hop.md).

**Test.** `DrainSafetyTest.anUrgentCommandHasOneRetryHoweverLongTheLull`.

**Cost.** After a lull's first 10 s, a command that has failed twice could expire without a third attempt, [and one did](lull-starves-second-retry.md).
