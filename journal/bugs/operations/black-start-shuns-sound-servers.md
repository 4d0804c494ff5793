# A black start cost sound servers their members for a day

**Found by.** The logs of the worst week, on 100 servers.

**How it showed.** While the fleet worked off its backlog, three servers lost their members as weak, one for a line of 13 ms. Another did during a spell of withheld time. None could have a member again for a day.

**Cause.** A follower that stayed behind counted as weak, even if its code was cold or its time was being withheld.

**Fix.** A large cluster moves no member of a cold server for that. A server whose time is withheld loses the member, and is not shunned.

**Test.** `PlacementPlannerTest.aServerThatStaysBehindIsNotShunnedForBeingColdOrForWithheldTime`, which was written after the fix. It has no script, since it takes 16 servers under load.

**Cost.** A server that is really weak keeps its members for its first 45 s.
