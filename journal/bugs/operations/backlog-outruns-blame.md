# A backlog held a command up, and let a message outrun its blame

**Found by** a model, reading [the rule that holds a hop for a backlog](../../stuck-or-slow.md#a-hop-waits-for-a-backlog).

**How it showed.** An agent with 200 slow messages asked for a hop, and for a command there within 2 s. The command expired. With twelve such errands in a backlog, its last message ran at each stop, as the agent was leaving.
Had it ended those hosts, nobody would have been blamed.

**Cause.** Only a turn that was put off ended the hold, and a command that names its host is not put off. And the host was told that it could run through the whole backlog, although any effect in it could let the hop go.

**Fix.** A command that waits for the hop ends the hold (`Binding.hasErrand`). The depot tells the host separately how many turns have committed and how many more it foresees, and the second number counts only while every effect has committed.

**Test.** In `RestlessAgentsTest`: `aBacklogDoesNotKeepACommandWaitingForItsHost` and `aMessageBehindABacklogOfErrandsRunsOnlyWhereTheyEnd`.
