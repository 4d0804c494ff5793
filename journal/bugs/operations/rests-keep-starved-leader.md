# A starved leader stayed, because its followers were resting

**Found by** a model, from reading the rules for rests, and then in the simulator.

**How it showed.** Three servers were starved in turn, one every 18 s. The fifth time, the depot stayed on the starved server.

**Cause.** A member that has been slow twice rests for 100 to 600 s, and no leader left for a resting member. Among three, both followers soon rest.

**Fix.** A leader that nobody has outclassed for 10 s, and that then stalls grossly or falls 20 ms behind by its line or disk, leaves for a resting member if there is no other.
A load that starves whoever leads never gives a leader those 10 s, so rests still keep it from going round.

**Test.** `StarvedServerTest.aDepotLeavesEachServerAsTheyAreStarvedInTurn`, and `aDepotThatStarvesWhoeverLeadsItSoonStopsMoving`. `RestingFollowersTest` has long lines, and failed on 0.5.0.

**Cost.** One election for each such spell.
