# First retries, one after another, held a hop and a drain

**Found by.** A model, as tester of [the fix that spared every first retry](lull-starves-device-again.md), which caused it.

**How it showed.** A gateway was silent, and one turn recorded 40 commands with deadlines 34 s to 3 minutes away. A hop waited over 90 s, and the command behind it expired.

**Cause.** A command has one first retry, but an agent has many. Each was spared the lull as it became urgent, and they overlapped.

**Fix.** After a lull's first 10 s, every spared retry spends from one budget of 2 s under way (`RetryLull`). The bound no longer depends on which retries are spared:
attempts from the first 10 s end within one attempt's length, later ones run for 2 s, and the last of those ends within another.

The rule has to meet all of these. Each has a script of that name in `faults/`, and a test in `DrainSafetyTest`.

| Case | Met by |
|---|---|
| [failing-gateway-holds-hop](failing-gateway-holds-hop.md) | The lull |
| [lull-starves-healthy-device](lull-starves-healthy-device.md) | Sparing urgent retries for 10 s |
| [staggered-deadlines-hold-hop](staggered-deadlines-hold-hop.md) | The end of those 10 s |
| [lull-starves-device-again](lull-starves-device-again.md), [lull-starves-second-retry](lull-starves-second-retry.md) | The budget, from which slow devices are kept |
| [brief-failures-hold-hop](brief-failures-hold-hop.md), first-retries-hold-hop | The end of the budget |

**Test.** `DrainSafetyTest.firstRetriesThatBecomeUrgentInTurnDoNotHoldAnAgent`.

**Cost.** Once the budget is spent, even a first retry waits, and its command can reach its deadline. One slow first retry can spend it all. An agent leaves only
when no attempt is under way, and an attempt's length is not known before it starts, so a rule that bounds the wait must hold some retry back.
