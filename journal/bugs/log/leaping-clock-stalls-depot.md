# A clock that kept leaping stalled a depot

**Found by** reading 0.7.0.

**How it showed.** The leader's wall clock leapt five times a second while a member was down, and nothing committed.

**Cause.** After a leap the leader proposes nothing until the others have told it the time. Each further leap began that wait again.

**Fix.** A further leap waits its turn. Each round of answers frees the entries that came before its question, since no later suspension can make their times too early.

**Test.** `SuspensionTest.aLeaderWhoseClockKeepsLeapingCommitsThoughAMemberIsDown`.

**Cost.** None. While the leaps last, an entry waits for up to two rounds.
