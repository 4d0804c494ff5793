# Four agents that passed mail on one for one, in no fixed order, jammed for good

**Found by** a model, as tester of the core.

**How it showed.** Each of 1,024 orders became a token of 512 KiB, which was passed on six times. At most three finished, and then no turn ran.

**Cause.** A [ring](ring-of-three-jams.md) gave a member room toward one successor only, so it blocked again as soon as a token went elsewhere. At half of the budget rings got no more room, although no mail multiplied.

**Fix.** A member has the further room in each of its queues, also takes the mail of agents that its own mail waits for, and is sent that while memory is short. The limit at half of the budget
holds only for a member whose turns in a ring have sent more than they consumed. The rule was [modelled afterwards](../../rings-model.md).

**Test.** `RingsTest.aRingDrainsThoughSomeOfItsMailLeavesForAnotherFullQueue` covers the room. Only the script covers the rest: three meshes that were small enough for the simulator's tests finished without the fix too.

**Cost.** While an agent is in a ring, its queue for a paused receiver can grow past the usual cap too. A mesh may use memory until it is short. Each jam still lasts about 6 s.
