# A timer that asked for hosts never fired on an agent that kept hopping

**Found by** a model, as tester of writing agents.

**How it showed.** It had not fired after 45 s and 3,776 hops.

**Cause.** The abandoned turn reloaded the agent, and each load made `HopDelay` forget why the hop was waiting.

**Fix.** A reload within one incarnation keeps what the hop waits for, and the hop is held during it. An abandoned turn starts the hop's deadline afresh, so a slow handler has time for its second run.

**Test.** `StarvationTest.aTimerThatAsksForHostsFiresOnAnAgentThatKeepsHopping`.

**Cost.** Such a hop waits for each run of the handler.
