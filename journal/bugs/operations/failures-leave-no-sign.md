# Failures left no sign unless the agent's code made one

**Found by** a model, as a new user.

**How it showed.** A command was refused and its agent had no `onOutcome`, or had retired. A message came back to an agent with no `onUndeliverable`. Nothing was logged or shown.

**Cause.** Only the agent was told.

**Fix.** Every notice of a failure that joins a mailbox is also an event, and so is logged at a bounded rate (`Notices`). `effects_finished_total` has an `outcome` label.
Telling whether a handler had ignored the notice was considered, but an empty handler hides as much as a missing one.

**Test.** `FailureEventsTest`.

**Cost.** A flood of failures of one kind leaves only its last 100 events.
