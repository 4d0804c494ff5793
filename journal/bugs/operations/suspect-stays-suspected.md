# Each lost host made a busy agent a suspect for 256 more turns

**Found by.** A model, as tester of the whole system under faults. It came with [the fix to blame](killer-timer-is-never-paused.md).

**How it showed.** Under `record-check`'s faults, an innocent agent with a backlog ran 6 to 10 messages a second, and the check stalled.

**Cause.** Each loss noted 256 entries again, though a suspect runs only the one that it has announced.

**Fix.** A further loss adds none. The first 256 still cost a commit more each, which is [the price of blaming the right input](../../whom-to-blame.md#a-suspects-backlog-is-slow).

**Test.** `BlameTest.furtherLossesDoNotKeepAnAgentWithABacklogSuspectedForLonger`.

**Cost.** None.
