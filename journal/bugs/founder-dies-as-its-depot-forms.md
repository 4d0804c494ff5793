# A depot waited for a founder that died as it formed

**Found by** a model, in the simulator. A model tester of 0.5.0 then showed it on real processes.

**How it showed.** An added server was elected in its new depot, sent the first roll and died. Agents could not be listed until it ran again.

**Cause.** The other founders had not heard that the roll committed, so they stayed unverified. They had a log, so the roster [replaced no founder](lost-founder-holds-up-queries.md).

**Fix.** A boot that holds the first roll, and is named in it, is verified at once. Every founder voted for that roll's leader with an empty log, on a request made after that boot began. So no earlier boot can have promised anything that still counts.
The models in `models/` do not have this rule. `RaftSimulationTest` founds its groups amid its faults.

**Test.** `EmptiedDisksTest.foundersThatHoldTheFirstRollOutlastItsLeader`, which fails on 0.5.0, and `LostFounderTest`.

**Cost.** None.

**What is left.** If the roll reached too few of the others to make a majority, they still wait. Counting a founder that lacks it was passed over, since it could not tell a woken leader from that server's rebuild. A depot still gets only one replacement.
