# The test kit's `crashMidHop` could kill nothing

**Found by.** A model tester of 0.7.0.

**How it showed.** A test passed with no crash, since its hop never reached the chosen step.

**Cause.** Nothing looked at a crash that was still waiting.

**Fix.** Once the agent has arrived, `settle` waits for the crash, and fails the test if it does not come. The kit cannot tell when a test ends, so each read of a result also fails while a crash, a lost answer or a refusal has yet to happen. `crash` fails for a host that is down, and `restart` for one that is up.

**Test.** `TestClusterTest.aHopThatPassesItsCrashFailsTheTest`, and the four tests after it.

**Cost.** A test must arrange a fault after its earlier reads. One that reads no result at all still passes.
