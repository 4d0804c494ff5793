# An unreachable leader kept its lead while a member was down

**Found by** reading [the design](../../unreachable-leader.md).

**How it showed.** With one of three members down, a leader that took no new links stayed, and new callers timed out.

**Cause.** One complaint cannot show whose fault it is.

**Fix.** The callers show it. The complaint says whether its sender has taken a new link in the last 5 s. A leader that has taken none gives way if every member that it hears complains and has.

**Test.** `GroupHealthTest`.

**Cost.** A follower that takes links but can dial none may get the lead from an idle leader.
