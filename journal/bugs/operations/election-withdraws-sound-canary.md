# Elections withdrew a sound canary

**Found by** a model that tested the fixes.

**How it showed.** A canary had 20 rejections in 1,000 turns, and 10% were allowed. After its depot and the roster had each changed leader in a lull, it was withdrawn.

**Cause.** Rejections had just become committed state, but turns were still counted in leaders' memory.

**Fix.** A depot's leader commits its count of the step's turns on the next tick. A new judge also waits up to 5 s for every depot before it judges a rate, since turns and rejections can be in different depots. The turns of a dying leader's last tick are still lost, which errs toward withdrawal.

**Test.** `CanaryTest.turnsOutlastElectionsAsRejectionsDo`, and `faults/operations/election-withdraws-sound-canary`.

**Cost.** While a canary runs, a record of a few bytes in each depot every 10 ms at most. Level 7.
