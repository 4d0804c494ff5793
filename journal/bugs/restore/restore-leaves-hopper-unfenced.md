# Senders to an agent that a backup had in a parcel were not fenced

**Found by** a model, as tester of the operator's tools.

**How it showed.** Five of twenty senders heard `out-of-order` for ever after a restore, and never that their mail was gone.

**Cause.** The step reopened the lanes of resident agents only.

**Fix.** An agent that lands with epochs from before the stamp has its lanes reopened then.

**Test.** `RestoreTest.norIsOneToAnAgentThatWasInAParcel`.

**Cost.** After `--accept-loss`, an agent from a depot that did not go back may fence its senders once.

**Since 0.5.0** [a restore makes a new cluster](../../restore.md), which replaces this fix. The case is checked by `RestoreTest`.
