# Retries that became urgent in turn held a hop

**Found by.** A model, as tester of the clients and connectors.

**How it showed.** A gateway hung, and 100 commands had deadlines spread over four minutes. A hop waited over 120 s, and the command behind it expired.

**Cause.** A command near its deadline was exempt from [the lull](failing-gateway-holds-hop.md), and there was always one.

**Fix.** The exemption holds only for a lull's first 10 s.

**Test.** `DrainSafetyTest.retriesThatBecomeUrgentInTurnDoNotHoldAnAgent`.

**Cost.** If another device's attempt lasts longer than that, a failing command can expire without a further retry.
