# Hosts ran rolled-back code, and ignored the next deploy

**Found by** a model, as tester of the operator's tools.

**How it showed.** Hosts that ran through a restore kept the bad code, even after "Version 2 is active".

**Cause.** They ignored a district of a lower version, and know a bundle by its number, which was used again.

**Fix.** After [the step](restore-of-copies-made-in-turn.md) the map outranks the lost ones, and each depot sends it before it welcomes a host. Bundles are numbered on from the stamp's seconds.

**Test.** `RestoreTest.aSpareWithALaterMapComesRoundAndNoBundlesNumberIsUsedAgain`.

**Cost.** Bundles' versions have 10 digits afterwards.

**Since 0.5.0** [a restore makes a new cluster](../../restore.md), which replaces this fix. The case is checked by `RestoreTest`.
