# The test kit passed a test whose agent was paused

**Found by.** A model, as tester of agents' own code.

**How it showed.** A timer always threw while mail went on, and the test passed.

**Cause.** A later turn made the kit forget the exception, and a pause without one was taken for an operator's.

**Fix.** Any pause that is no operator's order fails the test.

**Test.** `PausesTest.turnsThatPassMeanwhileDoNotHideAFailure`.

**Cost.** Tests that paused an agent unnoticed now fail.
