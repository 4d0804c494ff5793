# One planner places leaders

[One rule](one-rule-for-leaders.md) has since replaced the remedies that move a lead.

## The problem

In the grid's runs on 200 servers, a tenth of the machines had a third of their processor withheld. Three controllers answered that, and none knew of the others.
Each leader compared itself with its followers and left, and 153 of 177 such handovers went to a server that already led a depot. The roster moved weak members, and separately shed hosts:
1,276 of them into a region that had just lost power. With as many depots as servers, no server had room anyway.

## The options

| Question | Chosen | Passed over |
|---|---|---|
| How does a leader get its orders? | The roster reorders the group's members in the map. The first leads, and the second stands first in an election | Orders as frames. They need versions and repeats, are lost with the roster's leader, and do not help an election while the roster is down |
| What may a leader decide alone? | To leave a gross stall, or a line on which it does not hear its hosts | Nothing. But a stall must not wait for the roster, and before an upgrade is finalised no server reports |
| What is a server's delay? | The mean lateness of an idle thread, plus the round trip on its quickest line | The upper quartile of lateness, which leaders use. For a server that is stopped a third of the time it lies at the edge between no wait and a long one |
| What is slow? | Twice the median server, and 5 ms more at least | Twice the median plus 5 ms. On the second run's round trips that is 17 ms, against 12, and finds under half as many servers |
| How quickly may the fleet move? | A round every 3 s, with a leader for every eight servers | One move every 5 s. The 14 depots of a starved tenth would take 70 s |
| What is a depot's load? | Half its share of the hosts, and half its share of the turns | Its leader's busy time, which rises on a slow server. Turns alone make a district that has lost power look light |
| How does an existing cluster get headroom? | It empties districts into their neighbours | Putting two depots on one server, which is what the grid suffered from |

## On the grid's figures

`PlacementPlannerTest` gives the planner each server's median round trip from the two runs, on the layout that `init` now makes. Those runs did not record lateness, so this tries the thresholds and not the measure.

| Run | Median server | Slow servers | Leaders moved | Members moved | Rounds | Servers with two depots |
|---|---|---|---|---|---|---|
| First | 8.7 ms | 4 | 3 | 12 | 3 | 0 |
| Second | 6.1 ms | 24 | 17 | 75 | 9 | 0 |

That was before the rules [below](#slow-processors-and-fewer-copies). Most of the members moved to give a depot a leader in its own region again, or an heir with room. Those moves wait for a minute or two of calm.

## Results

| In the simulator (`HeadroomTest`), p99.9 in ms | Calm | First 5 s | From 20 s on |
|---|---|---|---|
| 21 servers, two stopped a third of the time | 20.1 | 92.5 | 22.1 |
| 21 servers, two stopped 70% of the time | 20.1 | 88.7 | 22.7 |
| 200 servers, twenty stopped a third of the time | 20.3 | 89.0 | 21.7 |
| 200 servers, twenty stopped 70% of the time | 20.3 | 116.4 | 21.8 |

On 21 uneven servers under steady load, the planner makes seven moves in the first two minutes, and **none in the rest of the hour.** Earlier rules made five, and then two.
Those two came when leads that were never going back ceased to count as lent, after 12 minutes. A server that has been less than sound for two minutes is now not expected back.

On real processes, `lead-is-given-to-member-that-cannot-win` passed five runs of five on four crowded cores, with no election in any.

`slow-depot` had failed on one change of leader, which was put down to a handover for slowness. In three runs of a copy on four cores it failed once. That election came 3 s before the script ended,
about 12 s after the trouble, and the old leader logged neither a handover nor the end of its term. That fits the bench stopping its servers, so the script no longer counts such an election.

## Wrong guesses

Each was seen in the simulator.

| Guess | What happened | The rule now |
|---|---|---|
| A slow disk is part of the delay | With two slow disks of three, their readings swung between 50 and 150 ms, and the leaders went back and forth | A slow disk only keeps a server from being chosen. Its leaders leave by themselves |
| The same statistic serves for a server and for the fleet | Servers that turn slow together cross a median a second apart, so the first would seem slow | A server is judged by a low quantile of its last nine reports, and the fleet by a high one |
| That comparison is enough | Among uneven machines, a server that was stopped 40% of the time was barely found | A minute's median counts too |
| A server whose hosts are near has a good line | A follower hears its hosts seldom, so old round trips excused a line that had turned slow | Only hosts of its own region count, and the latest round trip must be short too |
| A placement is good or bad by one limit | Heirs were replaced whenever the depots' loads wavered | What is placed stays until it is a quarter of a depot over |
| A relieved server never leads during its rest | With three servers that turned slow in turn, the third had nobody to go to | In a small cluster, rests do not hold up a leader that had borne its load |
| Only a line of 80 ms is gross | A small cluster's home stayed behind a long line, since that server's hosts were near | That margin is for large clusters, whose lines are noisy. Small ones have 20 ms |
| Some server of a small cluster has room for any depot | Room is a share of the cluster's work, so a depot that did most of it stayed on a thin line for up to 255 s, in 6 of 91 seeds | A small cluster's depot leaves a grossly slow server whether or not there is room. In those six seeds it now leaves after 19 s, as in the rest |
| Handovers are independent | When two depots moved in one round, one message waited 211 ms. Each new leader looks first for the other's old one, and again after 150 ms | A leader also asks the first member in the map |

## What a second reader found

Each was seen in a test, which is now in `SettlingTest` or `WeakNewcomerTest`.

| What happened | Why | The rule now |
|---|---|---|
| Six servers and a slow added one had 34 depots after 90 s, instead of 7 | Each relief left the added server leading nothing, so it was given a new depot | A depot counts for the server that is to have it back |
| An added server that stayed behind made the map change twice a second, without end | It was given another member for each that it lost | Its share ends when the planner takes a member off it |
| A server that replaced a slow one never led | The lead was still owed to the old server | Any edit passes that claim to the newcomer |
| A server that was slow only while it led had its depot change leader 13 times in 400 s | It led the roster too, and each new leader of the roster forgot the relapses | Reliefs are in the roster's log |
| A weak server kept every member, beside a free spare | One unsafe move marked all of its round as refused | After a refusal, each copy is tried by itself |
| With regions 60 ms apart, a relief raised the median latency from 157 to 222 ms | The planner knew nothing of the way to a depot's hosts | The gain must be over half that round trip |

## Slow processors, and fewer copies

Two runs of [the grid](grid-0.7.0.md) showed what the planner could not see. In the first, one server needed twice the processor time for its work. In the second, half of the late messages were at 13 leaders
whose machines had over a core of four withheld, and a sixth at 4 servers that led two depots. The planner copied about 100 members in that run, for slowness that often passed in seconds.

| Question | Chosen | Passed over |
|---|---|---|
| How fast is a server that leads nothing? | The time to compress 8 KiB in native code: about 0.2 ms, from a process's first second on. And Linux's steal time | A loop in Java, which would time the compiler. A follower's time for each entry, which is longer on an idle server, whose code runs cold |
| What if the probe misses it? | A leader that is 75% busy is also judged by its time for a turn, against the median depot's. That is tried once in 12 minutes for a depot, since its turns may be dear in themselves | Shedding hosts first, which left the depot on the slow server |
| Slow against whom? | The probe that three servers in four match | The median. With two kinds of machine, it would use up every free server |
| When is a member copied? | For four times the median delay, for two minutes of slowness, or for a slow processor | After 6 s of slowness, as before |
| When does a lead go back? | After 10 minutes, unless its new server is far or unfit. Heirs stay as they are meanwhile | After 100 s. In the grid, a handover under load was followed by seconds of overload |
| May a leader leave for a server that has a depot? | Only if its work waits 40 ms, or its line and disk take 300 ms. The planner moves such a depot on at once | Always, which caused most of the doubling |

These rules are for large clusters. Each story ran in the simulator (`UnevenProcessorsTest`), on the planner before and after.

| Story | Before | After |
|---|---|---|
| A leader's processor turns slow, and its probe does not | The depot stays there | The depot moves, and keeps its hosts |
| In a cold cluster, one processor has half the speed | Nothing moves | Only that depot moves |
| A server restarts, and is cold | It leads again | The heir keeps the depot |
| Each server stalls a tenth of the time, in spells of 10 to 30 s, for 3 minutes | 19 copies and 21 changes of leader, on 21 servers | No copy and 10 changes, on 18 |

The last story's p99.9 was 93 ms both times. A spell has done its harm in the 6 s that it takes to find.
Steal time and doubled servers are tried only on made-up surveys (`PlacementPlannerTest`), apart from one story of a long line.

| Also found | The rule now |
|---|---|
| In a small region, a weak server's depot went to a neighbour. That seemed weak in turn, and passed both depots on (`WeakNewcomerTest`) | A region gives up a fifth of its servers that way, or one |
| When an overload filled all of a small cluster's lines, leaders went round in six seeds of ten (`OverloadTest`) | Nobody is slow while most depots are behind and most lines have queues. No seed of ten fails |

### Why `half-speed-server` may fail

In the simulator, with five servers of which one is frozen 70% or 92% of the time, no leader moves after the allowance. But a group of three with a frozen member has no spare vote, so every slow sync of its other follower reaches the mail.

| p99 and p99.9, in ms | Steady | Frozen 70% | Frozen 92% |
|---|---|---|---|
| Even disks | 12, 13 | 13, 14 | 13, 14 |
| One sync in 1,000 takes 80 ms | 12, 36 | 44, 67 | 49, 67 |

That is about the script's bound of twice, and fits its failures on shared disks. It has not been confirmed on real processes. Only moving the slow server's members would end it.

## Limits

- The planner made placement larger, not smaller: about 3,500 lines against 2,300. Headroom, heirs, ranks and processors are new, and leaders kept their own rule for gross stalls.
- The probe uses the JDK's zlib, so servers with different builds of it may seem to differ. An idle machine that lowers its clock may seem slow too.
- A small cluster does not compare processors.
- The planner does not know which follower has caught up. On a thin line it once chose one that had not, and the leader stayed for at least 5 s more. Having leaders prefer a follower that has caught up did not help. In 16 other seeds it left within 8 s of the load's start.
- In a large cluster a home stays on a server that is far from the others, unless that costs it 80 ms.
- In a cluster of two regions there are too few free servers for each depot of a lost region. Such a loss stalls half the groups anyway.
