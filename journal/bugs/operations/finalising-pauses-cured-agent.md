# Finalising paused a working agent for old crashes

**Found by** a model tester, before 0.6.0 was released.

**How it showed.** A message halted four hosts at level 6, and was skipped. After `upgrade finalize` its agent was paused again. Hosts that started only after a resume did the same.

**Cause.** A report had no time, so the depot took it for fresh.

**Fix.** It says when the work began. The depot ignores work from below level 7, from over an hour ago, or from before the last skip, resume or retry.
It notes those only for an agent with a known crash or three losses, so other agents' records stay as they are.

**Test.** `CrashReportsTest`: `finalisingDoesNotPauseAnAgentForEarlierCrashes` and `lateReportsPauseAnAgentUnlessAnOperatorHasResumedItSince`.

**Cost.** A field in a record of level 7. Late reports can still pause an agent that was cured without any of those orders.
