# A restore crashed when the roster's leader died during its survey

**Found by** the simulator, on seed 344.

**How it showed.** The restore's client ended with a `NullPointerException`, before it had changed anything.

**Cause.** It calls servers by address, and may have no map. A follower had named the leader, and when that one's link closed, the client looked in its map for the next member.

**Fix.** A client that knows no members of a group keeps its guess. That also covers a map that lacks the group.

**Test.** `IdleLinesTest.aClientWithoutAMapDialsALeaderAgainWhoseLineHasClosed`, and that seed.

**Cost.** None.
