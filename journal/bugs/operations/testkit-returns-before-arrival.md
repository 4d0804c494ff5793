# The test kit's `crash` returned before the agent's recovery had run

**Found by** a model, as tester of an author's interface.

**How it showed.** An agent's `onArrival` always threw after a recovery, but `crash` returned before it had run, and the test passed: under 1 seed of 12 with no state, and 9 of 12 with 1 MiB.

**Cause.** `Lull` counted mail, outboxes and effects as work, but not an arrival that was still owed. Loading the agent could take longer than the tenth of a second of quiet that ends a wait.

**Fix.** An owed arrival is work, also beside an alert, unless its agent is paused or parked.

**Test.** `ArrivalsTest`, which failed first, and `faults/operations/testkit-returns-before-arrival`.

**Cost.** While an arrival waits for memory, each call of the kit lets its whole ten simulated seconds pass.
