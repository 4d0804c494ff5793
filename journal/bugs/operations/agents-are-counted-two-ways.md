# Status and the console gave different counts of agents

**Found by** a model that tested 0.5.0.

**How it showed.** The console showed 13 where `hopmail status` showed 11.

**Cause.** Depots counted agents that had ended until they were swept, and the CLI left out parked ones.

**Fix.** Both now count every living agent. The simulator's check for leaks had used the same figure, and now counts residents itself.

**Test.** `TrueAnswersTest.aPausedAgentThatHasEndedIsInNoAlertOrListing`. The sum with parked agents has no test.

**Cost.** None.
