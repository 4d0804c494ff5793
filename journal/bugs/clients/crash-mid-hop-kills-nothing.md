# The test kit's `crashMidHop` could kill nothing

**Found by.** A model tester of 0.7.0.

**How it showed.** A test passed with no crash, since its hop never reached the chosen step.

**Cause.** Nothing looked at a crash that was still waiting.

**Fix.** Once the agent has arrived, `settle` waits for the crash, and fails the test if it does not come.

**Test.** `TestClusterTest.aHopThatPassesItsCrashFailsTheTest`.

**Cost.** None. A test whose agent never hops at all still passes, since the kit cannot tell when a test has ended.
