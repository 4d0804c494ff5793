# Several depots counted on the same free room

**Found by.** Reading. Both forms were known in 0.5.0, and were shown in the simulator.

**How it showed.** Two agents with long backlogs hopped in from different districts, and together passed a disk's quota.
Large turns in six depots passed a server's budget when their second runs ended together.

**Cause.** Servers own room, but each leader spent it by a report that did not yet show the others' plans.

**Fix.** From level 7, a large hop or a turn that needs more than its depot's part first asks each member of the group that would grow (`Claims`).
The member asks its server's one `RoomLedger`. A refused agent runs on where it is, and asks again after a random rest. Whoever ships a parcel keeps its room until it has landed.
Refusing pieces at the target was not tried, since it would freeze both agents half way.

**Not fixed.** A server that is silent for a second is not waited for, and a promise lapses after 30 s without its leader.
A server can still be sent one large log entry by each other server at once.

**Test.** `MemoryLimitsTest.soDoThoseWhoseHeldTurnsEndTogether` and `hopsFromSeveralDistrictsDoNotCountOnTheSameDisk`.

**Cost.** Three frames at level 7, and a round trip for such a hop or turn. Room counts twice for 2 s after it is taken, which can delay the next.
