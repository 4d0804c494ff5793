# A home that alone went back lost an agent that had moved

**Found by** a model, as tester of restore and upgrade.

**How it showed.** Only the homes' servers were restored, with `--accept-loss`. An agent that had changed district since the copy could not be reached, while `status` was healthy.
Twin, in the simulator: the step also accepted a home from before an agent's retirement, which no depot could correct.

**Cause.** A depot's leader reports each stay once, and the old depot's pointer had expired.

**Fix.** A leader that sees a home's term leap, as only a restore makes it, reports that home's agents again. The step's own call would have done as the trigger, but it is not repeated once no group is held.
For the twin, a depot logs the home's position before it deletes a retired agent, and the step refuses a copy of that home from before it. A first try used the positions that a depot has heard, but those are logged at an entry's end, after the burial.
Both rules were [changed later](home-that-went-back-spoils-later-backups.md).

**Test.** `RestoredHomeTest`, whose two cases failed first.

**Cost.** One small record for each retirement, and one item in a depot's snapshot. `--accept-loss` refuses more. Speed was not measured.

**Since 0.5.0** [a restore makes a new cluster](../../restore.md), which replaces this fix. The case is checked by `SalvageTest`.
