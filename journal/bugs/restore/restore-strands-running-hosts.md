# Hosts that ran through a restore never served again

**Found by** a model, as tester of the operator's tools.

**How it showed.** Mail was acknowledged and never handled, with no alert.

**Cause.** A host ignores the welcome of a lower term.

**Fix.** After [the step](restore-of-copies-made-in-turn.md) each group's next term is at least the stamp. So are attachments, and every agent is loaded afresh, so no host keeps a copy from the lost future.

**Test.** `RestoreTest.aRestoredClusterIsHeldUntilTheStepAndItsRunningHostsThenServe` and `aHostDropsACopyOfAnAgentThatRanAsManyTurnsInTheLostFuture`.

**Cost.** None beyond the step's.

**Since 0.5.0** [a restore makes a new cluster](../../restore.md), which replaces this fix. The case is checked by `RestoreTest`.
