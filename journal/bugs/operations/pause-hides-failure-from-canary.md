# A pause hid a failure from its canary

**Found by.** A model tester of 0.5.0.

**How it showed.** With `--max-paused 1`, failures paused two agents, and an operator paused the first in between. The jar was promoted.

**Cause.** Harm was counted from agents' present health, which orders change.

**Fix.** `CanaryHarm` counts an agent in the entry that pauses it. The agent carries the id of that canary, so it counts once.

**Test.** `CanaryTest.noOrderHidesAPauseAndAnAgentCountsOnce`.

**Cost.** As in [the election](canary-forgets-rejections-at-election.md).
