# The planner pushed operators' entries out of the audit trail

**Found by.** A model, reading 0.7.0.

**How it showed.** From reading. At one move in three seconds, an operator's entry was gone in 100 minutes, and so was the entry that barred a weak server for a day. A clock that was a year ahead barred that server until then.

**Cause.** The planner shared the 2,000 entries, and read its own state from them.

**Fix.** An operator's entry that it pushes out of the feed stays in the trail. It has a record for each barred server. An age is the distance between two times, whichever is later.

**Test.** `MemberMovesTest.thePlannersEntriesPushNoOperatorsOutOfTheAuditTrail` and `aClockThatWasAYearAheadBarsNoServerForThatYear`.

**Cost.** Up to 2,000 more entries at the roster. A first fix left the planner's moves out of the audit feed, and the record check failed on that (D10). The feed now has them again.
