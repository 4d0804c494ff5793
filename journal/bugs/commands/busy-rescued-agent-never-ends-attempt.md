# A rescued agent that kept reading never got its command's outcome

**Found by.** A model, as tester of 0.8.0.

**How it showed.** A host's line dropped for a moment during an attempt. The rescued agent polled meters at its refuge, one read after another. After 78 s a command of 20 s had no outcome, and there was no alert.

**Cause.** An agent goes back to its host only at a moment when no effect needs its present one. A command was given up only if something was wrong with the host.

**Fix.** After 10 s, the agent's own work counts as an obstacle too. The command ends `UNKNOWN` if it may have acted, and `REFUSED` otherwise, and says why.
Putting turns off, as for a hop, would have let the agent go back. But the log does not know whether the host is up, so a dead host would have stopped the agent's other work.

**Test.** `DepartedAttemptsTest.anAgentThatIsNeverIdleAtItsRefugeStillGetsItsOutcome`, which failed before, and the script of this name.

**Cost.** A command is also given up if one slow effect keeps its agent at the refuge for 10 s.
