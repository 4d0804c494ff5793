# With memory short, agents that only passed mail on waited for ever

**Found by** a model, as tester under stress.

**How it showed.** Paused agents' mailboxes filled the budget with small and large messages. Resumed, each sent on just
what it consumed, and yet 1,558 of 1,626 messages still waited after 75 s.

**Cause.** A turn was credited with its sender's oldest saved message. Hosts run ahead of commits, so the turn on a large
message got the credit of the small one before it. That false growth was never worked out again.

**Fix.** A turn is credited with the entry of its own number, saved, handed over or previewed. A held turn's change of
state is measured again once the turns ahead of it have committed. An agent that sends more than it consumes had the same
deadlock, so a sixteenth of the budget is lent to turns on mail whose agents' outboxes are empty.

**Test.** `WaitsEndTest.aForwarderIsCreditedWithTheMessageThatItConsumed` and
`anAgentThatSendsMoreThanItConsumesCanEmptyTheMailboxThatFillsMemory`. The second measuring and the credit for unsaved
mail have no test of their own.

**Cost.** Loans can take a quarter of the reserve, which makes others' allowances smaller. A turn that needs more than a
thirty-second of the budget may still wait for room. Not measured.
