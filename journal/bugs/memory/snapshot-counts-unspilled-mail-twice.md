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

**Two further causes,** each with its test in that class:

- A server that was down while the others took the backlog had to apply it: 116 MiB in the simulator. It now stops applying until its disk has room. A member that is elected, with no other further on, still applies, since its group would otherwise stall.
- A snapshot copied all the mail that a full disk had refused out of the arena: about 78 MiB. Refused mail now moves to held runs, which a snapshot shares, each time that a queue has grown by 1 MiB.
  Moving short queues too made their footprint shift while nothing happened, which failed two tests in `MemoryBudgetTest`.
