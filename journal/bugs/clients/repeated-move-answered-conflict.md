# A repeated move was answered with a conflict

**Found by.** A model tester of 0.5.0.

**How it showed.** A move succeeded, the agent hopped on, and a repeat with the same tag got 409. A repeated retry had the same fault, both ways.

**Cause.** Only the order's token was kept, and the answer came from the agent's present state.

**Fix.** From level 7 an `OrderEnd` keeps how each remembered move and retry has ended.

**Test.** `TrueAnswersTest.aRepeatedMoveGetsItsFirstAnswerAfterTheAgentHasHoppedOn` and `aRepeatedRetryGetsItsFirstAnswer`.

**Cost.** Up to 32 small records for an agent that operators move or retry.
