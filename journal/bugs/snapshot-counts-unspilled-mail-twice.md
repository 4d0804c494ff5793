# A snapshot counted unspilled mail twice

**Found by** `StreamedParcelTest.itWaitsWhileAMemberOfItsTargetCannotSpill`, once an unrelated commit had shifted the simulation. That commit was undone for a while.

**How it showed.** An agent with a long backlog moved to a depot with a member that could not spill. That server counted up to 125 MiB against a budget of 64, and its depots refused work.
The test looked only once, after 10 s. Sampled every 10 ms, all of 16 runs passed the budget: eight seeds with the leader's disk full, and eight with a follower's.

**Cause.** There were two.

- A snapshot's copy of a backlog shares the runs that wait to be spilled, and each holder counted them. So the heap was not taken, but the count doubled for as long as the snapshot lasted.
- With that mended, a follower still reached 62 to 70 MiB on 16 seeds. Its leader hears of its growth up to two ticks late, and pieces came at 600 MiB a second.

**Fix.** A run counts once, however many hold it. A leader stops a long backlog sooner, by a third of what its tightest member holds beyond itself. On those 16 seeds a full leader then peaked at 55 MiB, and a full follower at 59.

**Test.** `StreamedParcelTest.aMemberThatCannotSpillStaysWithinItsBudgetThroughout`.

**Cost.** A counter in each run.

**What is left.** Two ways in which such a server truly passes its budget. Each has an expected failure in that class, and no fix has been tried.

- It was down or far behind while the others took the backlog, and must apply what they committed: 116 MiB in the simulator. It would have to stop applying until its disk has room.
- A snapshot copies an agent's mail out of the arena in one step, and all that a full disk refused is there: about 78 MiB. Refused mail would have to move to held runs as it comes.
