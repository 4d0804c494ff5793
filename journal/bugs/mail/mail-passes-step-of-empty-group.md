# Mail passed the step of an empty group

**Found by.** A model tester of 0.7.0.

**How it showed.** Five waiting messages were handled before the step.

**Cause.** The step was an ordinary timer, and mail goes before timers.

**Fix.** A job puts that timer first, and so does a new copy if it is the agent's earliest. Running the step in the same turn was rejected: a command after `turn.hop` would be bound to the old host.

**Test.** `faults/mail/mail-passes-step-of-empty-group`, `StepsTest.theStepOfAnEmptyGroupGoesBeforeWaitingMail`.

**Cost.** Mail can still pass after 64 such steps in a row, or while an agent announces each turn. A retiring agent sets no timer, so its step does not run.
