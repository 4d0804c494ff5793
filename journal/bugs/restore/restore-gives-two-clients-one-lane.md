# After a restore, two clients held one lane

**Found by** a model, as tester of the earlier testers' leads.

**How it showed.** A client ran through a restore, and its standby opened the lane under the same epoch. The first got `DUPLICATE` for a message that was never applied.

**Cause.** Epochs were a count, which the restore set back.

**Fix.** After [the step](restore-of-copies-made-in-turn.md) a depot's epochs are at least its stamp. The step also fences the lanes of every agent in a depot, since their receipts may be void.

I first took every epoch from the clock, which made each outside message longer in every cluster, and a test of repeats under overload then failed. What that would also have covered is left: an agent that is created again, under a name from the lost future, in a district that is added after the restore.

**Test.** `RestoreTest.noLaneOfTheLostFutureOrOfTheCopyIsOpenAfterwards` and `norIsOneToAnAgentThatIsCreatedAgain`.

**Cost.** After a restore, clients open their lanes again, and each outside message has seven more bytes.

**Since 0.5.0** [a restore makes a new cluster](../../restore.md), which replaces this fix. The case is checked by `RestoreTest`.
