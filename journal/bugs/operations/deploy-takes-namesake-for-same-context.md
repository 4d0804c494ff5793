# A deploy took a namesake for a step's context

**Found by.** A model tester of 0.7.0.

**How it showed.** A context changed from `v1.Plan` to `v2.Plan`. The deploy passed, and the waiting agent was paused.

**Cause.** Only simple names were compared.

**Fix.** Full names are compared.

**Test.** `faults/operations/deploy-takes-namesake-for-same-context`.

**Cost.** Moving a context's class to another package makes it another step.
