# A caught limit of waits paused its agent

**Found by.** A model tester of 0.7.0.

**How it showed.** A handler caught the refusal of its 10,001st question. Its turn then failed, since that wait had no step.

**Cause.** `ask` sent its question at once, and only `then` checked the limit.

**Fix.** `ask` checks the timers first. A `then` that a limit refuses takes its questions and commands back, and may be called again.

**Test.** `faults/mail/caught-wait-limit-pauses-agent`, `StepsTest.aStepThatALimitRefusesTakesItsQuestionBackAndMayBeNamedAgain`.

**Cost.** Nothing can be taken back from behind a later action, whose id or place may count on it. That wait still needs a step, and the turn's error now names the limit.
