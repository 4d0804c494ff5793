# A lull withheld a slow device's last retry

**Found by.** A model, as tester of [the fix that spared prompt devices](lull-starves-second-retry.md).

**How it showed.** While a hop waited for silent devices, a device that took 1.5 s to answer 503 did not get its retry, and its command ended as `UNKNOWN`.

**Cause.** The rule for urgent retries had been refined four times, with a free period, a budget and a test for slow devices. Past the budget it gave up the
command to save the hop's time.

**Fix.** That rule is gone. A lull stretches only Hopmail's own back-off, and only until 2 s before the deadline. Then all waiting retries with a deadline start
together. One by one, commands whose deadlines are 2 s apart would keep an attempt under way until the last had expired. Together they also back off together.

The first try had only the 2 s. It failed three scenarios, since a device that asks for 1 s and then for 10 s misses its deadline if the first wait is stretched.

**Test.** `DrainSafetyTest`: `soIsOneWhoseFailuresTakeOverASecond`, `noRetryIsWithheldPastItsDeadlineHoweverLongTheAgentHasWaited` and
`retriesThatBecomeUrgentInTurnDoNotHoldAnAgent`.

**Cost.** A hop's wait has no fixed bound. Slow devices that keep asking for overlapping retries hold it until their commands' deadlines. It cannot be had
all ways: a hop that left during an attempt would lose its answer.
