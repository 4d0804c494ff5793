# A retirement was recorded over 30 s late

**Found by** the record check.

**How it showed.** An agent had left the listings, but its history had no `retired` record, and was not called incomplete.

**Cause.** A home wrote that record when it heard how the agent's lanes stood. A depot says so only once callers have had time to fetch their receipts.

**Fix.** A depot tells the home on the tick after the agent ends, and again at each sweep. The home writes the record once. Before finalising it comes as late as it did.

**Test.** `TrueAnswersTest.aRetirementHasOneRecordAsSoonAsTheAgentHasEnded`.

**Cost.** A few small frames and one more record in the home's log for each retirement. Level 7.
