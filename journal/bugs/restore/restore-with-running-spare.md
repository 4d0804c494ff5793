# After a restore, a spare's map made revocations and deploys do nothing

**Found by** a model, as tester of the operator's tools.

**How it showed.** Both reported success, and neither took effect.

**Cause.** The spare had a map of a higher version than the restored roster, and every server took it.

**Fix.** [The step](restore-of-copies-made-in-turn.md) raises the roster's version above the clock and above every version that a leader has heard.

**Test.** `RestoreTest.aSpareWithALaterMapComesRoundAndNoBundlesNumberIsUsedAgain`.

**Cost.** The map's version has 16 digits afterwards.

**Since 0.5.0** [a restore makes a new cluster](../../restore.md), which replaces this fix. The case is checked by `RestoreTest`.
