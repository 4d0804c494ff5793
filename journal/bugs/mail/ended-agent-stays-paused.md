# An agent that had ended stayed paused

**Found by.** A model tester of 0.5.0.

**How it showed.** A paused agent was retired and purged. For 35 s it had an alert, and `status` and `retry --all` exited with 1.

**Cause.** An agent stays in its depot until its lanes are swept, and alerts and listings still saw it.

**Fix.** Both leave it out.

**Test.** `TrueAnswersTest.aPausedAgentThatHasEndedIsInNoAlertOrListing`.

**Cost.** None.
