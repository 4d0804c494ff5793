# A connector's crashes paused a sound agent on the same host

**Found by** a model tester, before 0.6.0 was released.

**How it showed.** A connector halted the JVM four times on one agent's command. Another agent was in a handler each time, and was paused.

**Cause.** A crash counted as a handler's alone if no other handler ran. Attempts were left out.

**Fix.** It counts so only if nothing ran for another agent. A suspect that is singled out beside another agent's attempt is paused from its fifth loss, since a deadly command is stopped at the fourth.

**Test.** `CrashReportsTest.aConnectorsCrashesDoNotPauseABystander`.

**Cost.** Beside another agent's attempts, a killer ends five hosts instead of four, and one whose messages each pass at the second try escapes.
A crash that belongs to no handler or attempt, such as a driver's leak, still counts against the only handler that runs.
