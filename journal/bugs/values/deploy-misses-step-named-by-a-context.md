# A deploy dropped a step whose name came as another step's context

**Found by.** A tester of [an earlier fix](deploy-misses-step-whose-name-is-made.md), before its release.

**How it showed.** A step passed its context to `then`. A deploy without the step so named passed, and the waiting agent was paused.

**Cause.** The check took the step for a helper, and looked in the jar for its callers. The host calls it, so there were none.

**Fix.** A step's parameter may hold any name.

**Test.** `faults/values/deploy-misses-step-named-by-a-context`, and `BegunWaitsTest`.

**Cost.** Such code needs `--drop-steps` to drop any step.
