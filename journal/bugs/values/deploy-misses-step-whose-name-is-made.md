# A deploy dropped a step whose name the code puts together

**Found by.** It was a known bug of 0.7.0 (K41).

**How it showed.** The active code called `then("phase" + n)`, and a deploy without `phase2` passed.

**Cause.** The check looked for the name among the constants near a call of `then`.

**Fix.** It follows each argument of `then` back through branches, variables and helpers' parameters. If any is no constant, every step counts as begun.

**Test.** `faults/values/deploy-misses-step-whose-name-is-made`, and `BegunWaitsTest`.

**Cost.** Code that takes a name from a field, a lambda or a calculation needs `--drop-steps` to drop any step.
