# An agent was parked on a removed host, with no alert

**Found by** a model, as tester of leads from reading the code.

**How it showed.** A staying agent hopped to a host whose removal had been answered, and its mail waited there.

**Cause.** That of [drain-safe-before-depot-knows](../commands/drain-safe-before-depot-knows.md), in the check before a removal.

**Fix.** The same. Another depot with an old map can still send a staying agent there, which [is then diverted](agent-lands-on-removed-host.md).

**Test.** Those of the two.

**Cost.** `hosts remove` waits up to 5 s for the depot to hear of the drain.
