# A hop turned a shared gateway's refusal into an unknown outcome

**Found by.** A model, as tester of connectors.

**How it showed.** With no fault, an agent hopped while its gateway worked on a command. The answer 422 became `UNKNOWN`, and the device waited for an operator. 0.3.0 said `REFUSED`.

**Cause.** A hop could cut short an attempt with no deadline on a shared connector, since a retry would settle it. Since [a retry's refusal proves nothing](gateway-refuses-what-then-acts.md), it no longer does.

**Fix.** A hop waits for any command's attempt that is under way. Old logs replay as before.

**Test.** `CommandPlaceTest.aHopWaitsForASharedGatewaysAnswer`.

**Cost.** A hop waits for one attempt, as it did already for commands with a deadline.
