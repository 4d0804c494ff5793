# A command was refused, and then acted

**Found by** a model, as tester of earlier testers' leads.

**How it showed.** A first attempt timed out while a proxy held it, or the gateway's disk stalled. The retry got 422 or 412, and the agent heard
`REFUSED`. Then the first attempt acted.

**Cause.** A refusal was taken as final for all attempts, though an earlier one might still be running.

**Fix.** A refusal that follows an attempt which may have acted ends as `UNKNOWN`. The manual also asks gateways to save refusals under the key, which
makes it safe to resolve one. That alone would not have done: Hopmail cannot tell whether a gateway obeys.

**Test.** `CommandDoubtTest.aRefusalIsFinalOnlyIfNoEarlierAttemptMayAct`.

**Cost.** A refusal whose first answer was lost now needs an operator. `hopmail verify` accepts that outcome where its device did refuse.
