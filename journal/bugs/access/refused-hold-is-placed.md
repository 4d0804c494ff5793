# A hold that was refused was placed

**Found by.** Reading the limit on holds.

**How it showed.** The roster had 2,000 holds, and refused one more. A depot that lagged took it, and it came into force.

**Cause.** Each group decides by its own book and map. The client passed on the roster's refusal, or the first that it heard.

**Fix.** A hold that any group has taken is reported as placed, unless it has been released. A refusal is final only once every group has answered.

**Test.** `TrueRefusalsTest.aHoldThatADepotHasTakenIsNotCalledRefused`, whose two cases failed before.

**Cost.** While a group is stalled, a refused hold ends as a timeout, which quotes the refusal.
