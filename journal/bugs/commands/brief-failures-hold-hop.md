# Retries that failed quickly held a hop

**Found by.** A model, as tester of the second fixes to retries and values.

**How it showed.** A gateway failed each request after 0.7 s, for 180 devices. A hop and a drain waited until their deadlines.

**Cause.** Each urgent retry that had last failed within a second was spared the lull, and together they overlapped.

**Fix.** [Only a first retry was](lull-starves-device-again.md), and now both kinds are, [out of a budget](first-retries-hold-hop.md).

**Test.** `DrainSafetyTest.manyRetriesThatFailQuicklyDoNotHoldAnAgent`. With the script's 180 devices it passed without the fix, so it has 450.

**Cost.** That fix's.
