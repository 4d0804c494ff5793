# A bad canary widened while its paused agent moved between depots

**Found by** seed 20113 of `CanarySimulationTest`, the only failure in 400.

**Cause.** A round's answers may lie five seconds apart. In two rounds in a row, one depot's answers were lost until the paused agent had moved to a depot that had answered already.

**Fix.** For seven seconds after such an agent has left, its old depot names it as failing, so no round is clean. It does not count it as paused, or one agent would count twice against `--max-paused`.

**Test.** `CanaryTest.aPausedAgentCannotHideAtADepotThatHasAnswered`.

**Left.** Only the leader remembers it. To be missed, the agent's old depot must now also change its leader in both rounds.
