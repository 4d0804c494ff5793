# A dispatcher deadlocked once its small jobs filled memory

**Found by** a model, while it fixed [a twin](three-offices-deadlock-dispatcher.md).

**How it showed.** An agent sent a dispatcher 5,000 orders, and each became two jobs of 1,500 bytes. After a simulated minute it had run 4,493 of its 15,000 turns.

**Cause.** Such a turn was taken for part of a cascade, so the whole dispatcher waited, and with it the results that would have freed the memory.

**Fix.** That wait now ends: every 10 s the agent may pass over eight more senders. A cascade then ends with all of its senders passed over, so calls for mail that
bring no turn grow rarer, from two a second to one in 15 s. [Three designs failed](../../dispatchers-and-cascades.md).

**Test.** `WaitsEndTest.resultsPassOrdersThatEachBecomeSeveralSmallJobs`, `resultsPassTheOrdersOfManyAgentsThatEachBecomeSeveralSmallJobs` and
`aCascadeComesToRestThoughEachOfItsSendersIsTried`.

**Cost.** The dispatcher crawls for 10 s for each eight agents that send it orders, and again under a new leader. A cascade at rest is no longer free. From its tenth second
each agent is loaded once for each of its senders, and after that it calls for mail that is refused: 30 agents refused 55 messages a second after three minutes, and 340 without the
growing wait. Not measured on real processes.
