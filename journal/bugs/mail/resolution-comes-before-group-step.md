# A resolution came before its group's step

**Found by.** A model tester of 0.7.0.

**How it showed.** An agent heard `onOutcome` under an id that it did not know. Its step then got `UNKNOWN`, and waited for ever.

**Cause.** A member's wait is erased when its answer is stored for the group, so the resolution found no wait.

**Fix.** The resolution replaces the stored answer.

**Test.** `faults/mail/resolution-comes-before-group-step`, `StepsTest.aResolutionTakesThePlaceOfAnOutcomeThatWaitsForItsGroup`.

**Cost.** The first outcome that each copy of an agent hears costs a pass over its keys.
