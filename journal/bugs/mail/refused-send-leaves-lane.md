# A refused `hopmail send` left its lane open

**Found by.** A model, as a later tester of the clients and connectors.

**How it showed.** Five refused sends left five lanes, which count against the agent's limit.

**Cause.** The command closed the lane that it had made only after a success.

**Fix.** It also does so after a refusal or a skip. A lane stays only when the command tells its user to come back with it.

**Test.** Only the script.

**Cost.** A refused plain send no longer prints a lane to retry with, since running it again is safe.
