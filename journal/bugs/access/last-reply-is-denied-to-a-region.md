# A region's sender was denied an agent's last reply

**Found by** a model tester of [the fix for waiting reads](waiting-read-outlasts-its-grant.md), before its release, with the fault script of this name, which is its test.

**How it showed.** An agent replied and retired in one turn. A client that may send in its region got 403 in place of the reply.

**Cause.** The right is now checked as the answer is made, by the agent's host. An agent that has ended has none.

**Fix.** Such an agent is judged by the last host of its trail.

**Cost.** None.
