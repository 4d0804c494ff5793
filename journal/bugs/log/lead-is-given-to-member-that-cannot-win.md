# A leader stepped down for an heir that could not win

**Found by** a model, as tester of 0.5.0.

**How it showed.** On thin lines, with one follower far behind, one server gave up the lead and was elected again 8 times in 65 s. That was after [late votes](slow-voter-never-elects.md) had been fixed.

**Cause.** The notice to the heir passes the entries that wait for it. With the third member out, the heir needed the leader's vote, and had the shorter log.

**Fix.** A leader steps down at once only if the heir has its whole log, or the others are a quorum without it.

**Test.** `SlowVotersTest.aLeaderStepsDownOnlyForAnHeirThatCanWin`, which failed first.

**Cost.** With no vote to spare, a leader whose line is full stays until its heir has caught up.

**What is left.** Nothing shows that this caused the 19 elections of [the run on 200 servers](../../fleet-runs.md), whose leaders did not log that they gave up the lead.
