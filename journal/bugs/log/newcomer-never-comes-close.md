# A new member that kept pace a few seconds behind never became a voter

**Found by** a model, by reading, after [removals of servers had outlasted their load](../../stuck-or-slow.md). It is not proved to be the cause of those runs.

**How it showed.** In a unit test, a newcomer whose syncs took 1.5 s stayed a learner for as long as entries came.

**Cause.** It had to have synced what the leader had about a second before, and applied what it had 0.2 to 0.4 s before.

**Fix.** After 30 s, a member that is not far behind will do, which is 5 to 10 s.

**Test.** `SlowVotersTest.aNewcomerThatKeepsPaceSecondsBehindBecomesAVoterUnderLoad`.

**Cost.** Commits that need such a member wait for it.

**What was left.** [One that stays further behind](load-keeps-new-member-out.md).
