# An idle agent waited for a new jar

**Found by.** It was a known bug of 0.7.0 (K46).

**How it showed.** An agent that had had no turn since its host restarted ran nothing during a download.

**Cause.** The host let an agent go on with the old code only if it had an instance, which the first turn makes.

**Fix.** It now notes that the agent was there while it had the active code. That needs no word from the depot.

**Test.** `ThinLineTest.anAgentThatWasIdleSinceItsHostRestartedRunsOnDuringTheDownload`, which was expected to fail.

**Cost.** None.
