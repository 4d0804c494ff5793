# Groups that never settled on a leader

When [clock frames](lost-time.md) shifted the log's random schedules, `RaftSimulationTest` failed seeds 513 and 804, and a test of `ResumedLeaderTest` seemed to end in a fork. Moving the frames hid all three.
Putting them back repeated both seeds. With other seeds, that test failed 29 of 300. Of 7,000 further seeds with slow members, 17 failed, and 13 of those had not recovered 25 simulated minutes later.
No seed lost or changed an entry.

| Seen in | Cause | Fix |
|---|---|---|
| Seed 513, and the seeming fork | Two members split a vote, waited equally long, and split the next. The wait doubles up to 14 s. A third member's polls made both give way at the same moment | A wait that has been doubled is partly random |
| The seeming fork | The resumed member had given up its side, but still reported "halted until a restore" | It no longer says so |
| Seed 7643 | Two voters that were both leaving had the same rank, so neither gave way | Names break the tie |
| 11 seeds | A leaving leader offered its lead to a distant voter. That one lost, a leaving member won, and it offered again. Leaders changed every 1.5 s, so no newcomer ever caught up | Each offer waits twice as long as the last |
| Seed 1865 | The same, by a leader that was still replaying its log | The same |
| Seed 804, and two more | A leader put off its snapshot only until it had sent the last piece of the old one. It then dropped the entries that the member needed next, and sent a whole snapshot again | It also waits while the member gains on those entries |

`SlowVotersTest` and `ResumedLeaderTest` have a test for each row but that of seed 1865, and each failed before.

## Other options

Neither was built.

| Option | Why not |
|---|---|
| A leaving leader keeps its lead until the newcomers vote | A drain would wait for a whole copy of the log before it moved any leader |
| Voters wait longer for a successor | They would need to know its distance, and a successor that has died would cost that wait too |

## What is left

Two of the 17 seeds still miss the test's five minutes, by 9 and 52 s. They copy about 1,500 entries in frames of 100 bytes, over round trips of 3 to 6 s, so they are only slow.

Each thousand seeds of `RaftSimulationTest` now has the same kinds as the first. Before, every seed above 800 had slow members, so a longer run never tried the other kinds.
Of seeds 1,001 to 9,000, only one of those two slow ones fails now.
