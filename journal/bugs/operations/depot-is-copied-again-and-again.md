# A depot was copied to one server after another

**Found by.** The logs of the worst week, on 100 servers.

**How it showed.** A depot that shared its server was copied seven times in 30 s, and never changed its leader.

**Cause.** Its leader waited for each newcomer to be fit for 10 s. The planner saw the depot still on the shared server, and replaced the newcomer at the next round.

**Fix.** A first member that is up is not replaced for 40 s. A leader also [obeys the roster at once](../../briefing.md).

**Test.** `PlacementPlannerTest.aNewMemberThatIsLateInTakingTheLeadIsNotReplaced`, which was written after the fix. It has no script, since it takes 16 servers under load.

**Cost.** A depot whose first member cannot lead waits that long for a copy. It may go to another member meanwhile.
