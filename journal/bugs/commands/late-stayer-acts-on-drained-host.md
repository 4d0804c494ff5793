# An agent that stayed and commanded in one turn worked a drained host's device

**Found by** a model, as tester.

**How it showed.** It went back to the drained host to be parked, and that host's gateway got the command.

**Cause.** Its effects were reviewed on arrival, before it had been parked.

**Fix.** No effect starts on a draining host for an agent that has yet to run there. See [parked-command-acts-at-new-leader](parked-command-acts-at-new-leader.md).

**Test.** `DrainSafetyTest.anAgentThatGoesBackToBeParkedStartsNothingThere`.

**Cost.** No more.
