# A lull cost a prompt device's command its second retry

**Found by.** A model, as tester of [the fix that spared only first retries](brief-failures-hold-hop.md), which caused it.

**How it showed.** A device answered 503 twice, and asked for retries after 1 s and 10 s. A hop waited for silent devices' retries, and the command ended as `UNKNOWN` with no third attempt.

**Cause.** After a lull's first 10 s, only a first retry was spared.

**Fix.** So is an urgent retry whose last attempt took under a second, out of [the lull's budget](first-retries-hold-hop.md). A device that has failed twice, the last time slowly, gets none of it.

**Test.** `DrainSafetyTest.aPromptDeviceIsRetriedAgainWhileSilentOnesKeepALullGoing`.

**Cost.** Many retries that fail quickly hold a hop or a drain for up to 2 s and one attempt longer.
