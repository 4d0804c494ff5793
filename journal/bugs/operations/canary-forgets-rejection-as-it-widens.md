# A canary forgot a rejection as it widened

**Found by.** A model tester of 0.5.0.

**How it showed.** A message was rejected in the last half second of a step. The jar was promoted.

**Cause.** Each step zeroed the count, whether or not the roster had heard it.

**Fix.** A depot's count only rises. The roster commits the total on which a step passed, and the next step's rate starts there.

**Test.** `CanaryTest.aRejectionAfterAStepsLastAnswerCountsInTheNextStep`, and `rejectionsThatOneStepToleratedDoNotCountInTheNext` for plain use.

**Cost.** As in [the election](canary-forgets-rejections-at-election.md).
