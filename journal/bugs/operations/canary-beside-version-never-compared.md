# A canary ran beside a version that it was never compared with

**Found by.** A model tester of 0.5.0.

**How it showed.** A rollback came while `deploy --canary` compared jars. After the withdrawal an agent could not read its state.

**Cause.** The order did not say which version had been compared.

**Fix.** `StartCanary` names it, and the roster refuses the order if another is active. A client of 0.5.0 names none, and is not checked.

**Test.** `CanaryTest.oneThatWasComparedWithAVersionThatIsNoLongerActiveIsRefused`.

**Cost.** A field at level 7.
