# A slow leader sent a client's calls to its followers

**Found by** two simulator tests, when an unrelated change moved their dice.

**How it showed.** A burst at a slow depot was sent 18% more often than once. Of 25,000 creations, 15,000 went on at 500 a second and timed out.

**Cause.** One call that was unanswered for 125 ms changed the client's guess at the leader for all calls. The follower turned them away, and since the
leader was then the same as before, its next answer released none of them.

**Fix.** Only probes go to another member, until that answers as the leader or knows of none. After any redirect, the next answer releases the calls that wait.

**Test.** `ReceiptScenariosTest.aBurstFarPastASlowDepotsCapacityIsSentOnce`, and `EvacuationTest`'s 25,000 agents.
