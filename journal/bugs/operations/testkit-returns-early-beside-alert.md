# The test kit did not wait for work beside a parked agent or an alert

**Found by.** A model, as tester of clients and connectors.

**How it showed.** `send` returned before a command's retry, so a test whose `onOutcome` always threw passed.

**Cause.** One parked agent or alert excused all of its depot's work.

**Fix.** The kit looks at each agent, and excuses only its own.

**Test.** `TestClusterTest.aNeighbourThatWaitsForAnOperatorCutsNoRetryShort`.

**Cost.** None.
