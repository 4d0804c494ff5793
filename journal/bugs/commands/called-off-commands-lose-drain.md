# A drain refused commands that an election had called off

**Found by** a model, as tester of [the fix for queued commands](fenced-host-sends-queued-command.md), which caused it.

**How it showed.** A host drained with 80 commands for a healthy unit, and its depot's leader was killed. About half were refused.

**Cause.** An attempt that was called off counted as a failure, and a drain does not wait for failing commands.

**Fix.** Such an attempt ends as `PUT_OFF`, which counts no failure. So does one whose host had been paused, had yet to check its clock, or was out of reach
when its release committed.

**Test.** `DrainSafetyTest.aCommandThatIsCalledOffInAnElectionDoesNotCountAsFailing`.

**Cost.** One more constant in a stored record. Not measured.
