# A slower path is no queue

## The problem

In `faulty-servers.toml`, 100 ms is added to a majority's syncs. On 0.4.0 goodput fell from 18,200 to 3,500 a second and p99 was 6.9 s, with the cores idle. A load window aims for
the quickest delay that it has seen plus 18 ms. It halved to its least size, took the new delay as its base only there, and then grew by 18% in each round trip, while
the jitter of the syncs kept cutting it again.

## The options

| Option | Verdict |
|---|---|
| Allow twice the delay that remains at the least window | A sketch. A flood's own queue at that window counts too: 232 ms at the depot in `WindowTest`, for at most 90 |
| The depot tells hosts how slow its disks and lines are | Not built. A disk that is saturated looks slow too, and it covers neither clients nor a host's own line |
| **Watch whether the delay follows what is under way** | Chosen (`flow/SlowPath`) |

At over twice its target, every source halves its window in each round trip, so a queue must shorten. If a source has a third less under way and nine tenths of the delay
are still there, the delay is the path's. The window then returns to its former size, and allows one and a half times that delay. It counts all of a host's turns, since mail
can keep a queue long after timers have stopped.

## What it gains alone

`SlowerPathTest`, in the simulator, at 6,000 messages a second. The worst second's p99, in ms:

| Change | Without | With |
|---|---|---|
| Every sync takes 100 ms | 5,799 | 614 |
| Every server is 20 ms further away | 2,658 | 354 |
| Every server is frozen 92% of the time | 348 | 348 |

In one run of `faulty-servers.toml` on six cores, p99 over the fault's 20 s was 798 ms, the median that followed about 295, and the worst wait 1,403.

## One uneven interval spoiled the proof

A second run of `faulty-servers.toml`, at `f5382e7a` on a busier machine, had a p99 of 11,100 ms there and a worst wait of 13,156. A host's delay jumps between one sync and two.
If the interval with most under way had 160 ms and the next ones 126, the delay seemed to follow the load. That host's window went to its least, and took 10 s to grow back.

Each row is one run of that fault alone, for 10 to 12 s:

| Rule | Worst wait, ms |
|---|---|
| As above | 8,229 |
| Compare with every interval since the peak. Fewer hosts were caught, but it was dropped | 7,639 |
| **A window that has been cut to its least, a quarter or less of its size, goes back if the delay is within a factor of two of its first** | 1,385 |

In the last, the worst second's p99 was 1,099 ms, and the median that followed 293. The simulator showed nothing of this in six patterns of slow syncs, so `DelayWindowTest` replays a host's figures.

## The price

A queue can hide in the allowance. When an overload of 3.4 times the peak began on slow disks that were then mended, about 50,000 messages gathered in outboxes, against
17,000 with no slow disk. At first the allowance faded only at a cut, and 54,000 were still there after 12 s. It now fades whenever the window is full too, which left
38,000, and falling. Goodput stayed at the peak.

A longer run, before the last rule above, had 47,600 under way at most, against 10,800 with no slow disk. They were under 1,000 about 22 s after the disks were mended, against 14 s.

## Others' queues passed for a slower path

`d7989d90` (0.4.0) and `66fe11f2` ran alternately on a virtual machine of 32 cores, with three workloads side by side. The first run of each met a starved machine, and 0.4.0's timed out. Times are in ms, and bold missed its bound.

| Workload | Measure | 0.4.0 | `66fe11f2` |
|---|---|---|---|
| `narrow-links.toml` | Commands' p99 | 222, 209 | **546**, 417, **691** |
| | p99.9 | 19,300, 17,200 | 22,400, 22,600, 24,000 |
| `overload.toml` | Commands' p99 | 92, 78 | **361**, 85, 117 |
| | p99 at the end | **27.9**, 22.4 | **52**, **48**, **56** |
| `weak-region.toml` | p99.9 | 36, 46 | 90, 81, 82 |

To trace that, the workloads were cut to 55 s, and four builds of one ran side by side on eight cores each.

| Workload | Measure | 0.4.0 | `66fe11f2` | Without the two rules above |
|---|---|---|---|---|
| `overload.toml` | Commands' p99 | 191, 226, 175 | 370, 349, 266 | 212, 203, 166 |
| | p99.9, in seconds | 35, 35, 36 | 37, 25, 32 | 37, 33, 32 |
| `narrow-links.toml` | Commands' p99; p99.9 | 346; 18,416 | 403; 19,694 | 365; 16,810 |

So those rules delayed the commands. Other hosts' mail can keep a shared queue long while one host has less under way, and that host then undoes its cuts.
But under overload a source gets more done than it did before, and on a slower path its cuts make it do less. **Both rules now act only while the source is below its usual rate** (`flow/Throughput`).

`DelayWindowTest` replays both cases. `SlowerPathTest` has 614 ms for disks, as before, and 449 for lines. A usual rate that was averaged over 5 s, and not 1, failed the second, since it remembered the idle time before the load.

On real processes there are two short runs of each, the second an hour's commits later and on a slower machine. All but the first of `narrow-links.toml` had 0.4.0 beside them.

| Workload | Measure | 0.4.0 | With the change |
|---|---|---|---|
| `overload.toml` | Commands' p99 | 161, 195 | 190, 198 |
| | Their worst | 354, 401 | 675, 369 |
| | p99 at the end. The second run's backlog outlasted it | 25, 3,375 | 23, 3,240 |
| `narrow-links.toml` | Commands' p99 | Not run, 392 | 412, 337 |
| | p99.9 | Not run, 16,335 | 17,400, 17,285 |

## The weak region had other causes

| Cause | How it showed | Change |
|---|---|---|
| A leader's line was excused by the other members' distance from its hosts, although it was as far from them itself | It went back after 15 s, while the line was still thin. The weak region's p99 was 103, against 42 on 0.4.0 | Only the difference is excused. It went back after 33 s, as on 0.4.0, and that p99 was 41 and 47, against 42 and 47 |
| [Weak votes move](weak-votes.md) about 5 s into the fault | The worst second's p99 there was 92 and 111, and 24 with those moves switched off | None |
| Probably [shedding](moving-hosts.md), which came later. Cold JVMs make leaders look saturated, and hosts go to the weak region's idle depot | A p99 of 3.4 to 3.9 s in the second when the line turns thin, in four runs of four. In the one that was examined, the fault hit 1,450 agents for 1,156, and twice as many hops changed depot | None |

`thin-line.toml` then ran twice, on five cores with no start cache. One run missed two bounds, with p99s of 14.7 and 10.9 s, and kept no logs. The other held them all, and its log shows a host of the town in the thin region's depot.

Cold servers have since stopped shedding, and the wait of 3.5 s has gone. `d7989d90` and `df45fcd2` then ran `weak-region.toml` alternately, the first two pairs on a noisy machine.

| | 0.4.0 | `df45fcd2` |
|---|---|---|
| p99.9, ms | 44, 154, 47 | 59, 78, 89 |
| Worst wait, s | 1.9 to 2.2 | 2.4 to 3.0 |
| Runs that missed the bound on slowdown | 2 | 1 |
