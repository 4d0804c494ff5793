# A lull cost a prompt device's command its deadline

**Found by.** A model, as tester of the fix for staggered deadlines.

**How it showed.** A device asked for a retry in 11 s, with 13 s left. A hop waited for other devices' retries, and the command ended as `UNKNOWN`.

**Cause.** [Urgent retries were spared](staggered-deadlines-hold-hop.md) only for a lull's first 10 s.

**Fix.** One whose last attempt ended within a second is always spared, since it hardly holds the agent.

**Test.** `DrainSafetyTest.anUrgentCommandWhoseDeviceAnswersAtOnceIsRetriedHoweverLongTheLull`.

**Cost.** A new leader does not know how long the last attempt took, and spares it only for the 10 s.
