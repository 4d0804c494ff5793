# A former leader refused callers after a fresh start

**Found by** a model, by reading, and then in the simulator. No release had it.

**How it showed.** The servers were emptied, and then the hosts, so the cluster served again. A member that had led before the hosts were emptied led again, and answered `HALTED` until it had heard the depots.

**Cause.** It kept its counts of the hosts that remember another log from one term to the next.

**Fix.** A new leader starts with none, like one that has never led.

**Test.** `WitnessTest.aLeaderFromBeforeThatFreshStartRefusesNobodyWhenItLeadsAgain`, which failed first.

**Cost.** If the hosts were not emptied, such a leader serves callers until it has heard of most of them again.
