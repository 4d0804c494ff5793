# Servers of 0.5.0 refused a backup of level 6 as "data of level 7"

**Found by** a model, as tester.

**How it showed.** This release's command restored onto servers of 0.5.0, after their own command had gone back to the same backup. Three restores onto servers whose roster had served ever since the backup passed.

**Cause.** Such a restore [must hold clients](hold-is-announced-but-not-kept.md), as must one onto emptied servers, and 0.5.0 cannot. The refusal is right, but its words are 0.5.0's, and blamed the data.

**Fix.** The command adds the reason and the way back.

**Test.** `RollingUpgradeTest.aRestoreThatMustHoldClientsIsRefusedByServersThatWouldNot`.

**Cost.** None.
