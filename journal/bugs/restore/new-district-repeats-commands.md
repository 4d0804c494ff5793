# A district that was added after a restore repeated commands

**Found by** a model, as tester of the operator's tools.

**How it showed.** An agent with mail from the backup moved to a new district, and a breaker acted a second time.

**Cause.** Only the depots that existed at the step knew its stamp and its quiet time. New lanes' epochs had the same gap.

**Fix.** Homes keep both too, and every parcel carries them. A depot gets all its agents by parcel, so it knows before it has one.

**Test.** `faults/restore/new-district-repeats-commands` and `RestoredCommandsTest`. [Locks](../../locked-devices.md) have since replaced this fix.

**Cost.** A byte for each piece of a parcel, or 17 after a restore. After `--accept-loss`, a depot that did not go back comes to withhold its own old work's commands too.
