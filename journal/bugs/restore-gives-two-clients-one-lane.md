# After a restore, two clients held one lane

**Found by** a model, as tester of the earlier testers' leads.

**How it showed.** A client ran through a restore, and its standby opened the lane under the same epoch. The first got `DUPLICATE` for a message that was never applied.

**Cause.** Epochs were a count, which the restore set back.

**Fix.** An epoch is at least the depot's clock. [The step](restore-of-copies-made-in-turn.md) also fences the lanes of every agent in a depot, since their receipts may be void.

**Test.** `RestoreTest.noLaneOfTheLostFutureOrOfTheCopyIsOpenAfterwards` and `norIsOneToAnAgentThatIsCreatedAgain`.

**Cost.** Seven more bytes in each outside message; not measured. Clients open their lanes again after a restore.
