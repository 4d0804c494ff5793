# A move that failed dropped the agent's own hop

**Found by** a model, running `hopmail verify`, whose check was then loosened. The tester of devices showed it again.

**How it showed.** The agent stayed where it was, and its commands were refused.

**Cause.** That of [move-cancels-hop-wrong-breaker](move-cancels-hop-wrong-breaker.md).

**Fix.** The same. `verify` no longer lets a move excuse a refusal.

**Test.** `CommandPlaceTest.aMoveThatWouldFailLeavesTheAgentsOwnHopAlone`.

**Cost.** No more.
