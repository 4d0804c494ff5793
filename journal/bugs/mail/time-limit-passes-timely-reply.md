# A time limit passed a reply that had come in time

**Found by.** A model tester of 0.7.0.

**How it showed.** After a pause, a retry or a host's restart, a step got `TIMED_OUT` for a reply that was saved 8 s before its limit. The reply was dropped.

**Cause.** A host fired an overdue timer as soon as it had the agent, before its mail had come. The depot committed that turn unseen.

**Fix.** The depot [stops the timer as it saves the reply](../../timely-replies.md), and fences a copy that still fires it.

**Test.** `faults/mail/time-limit-passes-timely-reply`, `StepsTest.anAnswerThatCameInTimeIsNotLostBehindABacklog`, and the check in `StepSimulation`.

**Cost.** A copy that fires a stopped timer is loaded again. The rule begins with level 9.
