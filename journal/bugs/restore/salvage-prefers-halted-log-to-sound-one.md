# A salvage dropped the one sound copy of a halted group

**Found by** a model tester of 0.5.0.

**How it showed.** Two of three servers went back to snapshots of their machines, and their depot halted. The third still had 20 acknowledged messages. The salvage kept none, and said that no agent was known to be lost.

**Cause.** It chose a log as an election would, and the members that had logged the halt had the higher term.

**Fix.** Each copy tells its history and its last known commit (`log/Pedigree`). `restore/LogChoice` takes a copy that has the commits of all the others, or refuses and names the sides. A member forgets its commit index in a restart, so between a halted log and another, or logs of two foundings, every entry counts.
The design had the operator set one side's folders aside. That would also drop those servers' other groups, so `--prefer SERVER` chooses a side for just the forked ones.

**Tests.** `SalvageTest.logsThatHaveForkedAreRefusedUntilASideIsChosen`, `andSoAreTheirDisksThoughTheseKnowOfNoCommit`, `aDeposedLeadersTailIsNoFork`, and the fault script of this name.

**Cost.** A field in a frozen member's answer, at level 7. Running servers of a cluster that is not finalised cannot send it, and are salvaged as before. Copies of their folders are compared at any level.
