# A depot waited for a founder that died as it formed

**Found by** a model, in the simulator. A model tester of 0.5.0 then showed it on real processes.

**How it showed.** An added server was elected in its new depot, sent the first roll and died. Agents could not be listed until it ran again.

**Cause.** The other founders had not heard that the roll committed, so they stayed unverified. They had a log, so the roster [replaced no founder](lost-founder-holds-up-queries.md).

**Fix.** A boot that holds the first roll, and is named in it, is verified at once. Every founder voted for that roll's leader with an empty log, on a request made after that boot began. So no earlier boot can have promised anything that still counts.
The models in `models/` do not have this rule. `RaftSimulationTest` founds its groups amid its faults.
A founder that holds that roll passes it on to one that it names and that lacks it (`log/Founding`). That is the same as the leader's own frame arriving late.

**Test.** `EmptiedDisksTest.foundersThatHoldTheFirstRollOutlastItsLeader`, which fails on 0.5.0, and `LostFounderTest`.

**Cost.** Passing it on takes a frame of level 7.

**What is left.** A depot that loses two of its first three founders has no majority, and waits for one like any group.
