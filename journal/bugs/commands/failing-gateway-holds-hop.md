# Retries at a silent gateway held a hop and a drain for ever

**Found by** a model, as tester of [the fix that makes a hop wait for an attempt](hop-turns-refusal-unknown.md), which caused it.

**How it showed.** An agent had commands for 100 devices of a shared gateway that never answered. Neither its hop nor a drain had ended after 120 s.

**Cause.** Each waits for attempts under way, and the retries overlapped.

**Fix.** While an agent has to leave, no retry starts until those under way have ended, nor for a second more (`RetryLull`). For a hop that covers shared
connectors, and for a drain local ones too, which had the same fault. Stopping retries outright would starve them when something else keeps the agent.

**Test.** `DrainSafetyTest.overlappingRetriesDoNotHoldAnAgent`.

**Cost.** Such a retry may wait one attempt's time and a second longer. In the script the hop took 5.6 s, and the drain 6.8 s.
