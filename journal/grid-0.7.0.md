# The grid on 0.7.0

## Questions that need many machines

1. **A twentieth, on 16 machines.** On one machine a packet costs only CPU, and [the cadence](cadence.md) saved none. Does it shorten the tail where packets queue in the network?
   The same run tries `experiments/fleet` on separate machines for the first time, before the whole grid depends on it.
2. **The whole, on 301 machines.** Does `grid.toml` hold its five checks, with no process ended? 0.6.0 collapsed only among 200 servers of uneven speed, and its twentieth held.
   One machine carries a sixth of the rate, and the simulator has no real packets, heaps or compilers.

The machines were shared virtual ones of 4 cores, whose traffic passes a tunnel on those same cores. Their processors differ by up to twofold. Hosts shared processes, 200 to a machine. **Each run happened once.**

## A twentieth

On `dcb6f742`, before the planner, 10 servers carried 50,017 messages a second, and every check and bound held. The blackout's recovery took 8.5 s. A second run on the same machines had no gaps, and was stopped after its calm minute.

| The calm minute | With the cadence | `gatherMillis=0` |
|---|---|---|
| Servers' cores | 6.6 | 7.7 |
| Each fourth second's p50, ms | 34 to 41 | 19 to 27 |
| Its p99 | 60 to 99 | 35 to 239 |
| The whole minute's p99.9, beside a floor of 66 | 117 | Not reported |

So here the cadence saves a seventh of the CPU and steadies the tail, for 15 ms at the median.

## The whole

On `dc051db8`, with 140 depots and 40 homes on 200 servers, **all five checks held, and no process ended by itself.** It carried 1,000,147 messages a second, checked 300 million, and went quiet 9 s after the load.
0.6.0 had carried 737,848, and left 27 million waiting. The run took 235 core-hours, of which starting the machines took 65. Six of the file's nine bounds failed.

| Window | p50, ms | p99 | p99.9 | Its bound | The floor's p99.9 | Longest wait |
|---|---|---|---|---|---|---|
| Calm, 0 to 59 s | 80 | 250 | 858 | 200 | 187 | 5,972 |
| A leader's server is killed, 59 to 94 s | 77 | 224 | 579 | 500 | 75 | 3,078 |
| Bystanders of the drain and the blackout | 79 | 587 | 2,765 | 500 | 95 | 11,002 |
| Afterwards, 220 to 240 s | 77 | 276 | 5,546 | 200 | 103 | 17,056 |

The kill's recovery took 2.1 s against 1, the drain 4.0 s against 5, and the blackout's 24 s against 10. There were 195 elections, and 0.002 repeats a message.
A server spent 159 µs and 4.06 segments on a message.

## What it showed

1. **The planner does not see a slow processor.** It measures stalls and lines. Server-181 had neither, but needed about twice the CPU for its work, with a quarter of a core withheld. Depot 104 was moved there and overloaded, left in the blackout,
   was handed back, and fell 24 s behind. That probably set the last window's tail. The planner shed hosts, where the leader should have moved.
2. **Slowness comes and goes,** so the planner made about 150 moves in five minutes, and one depot's heir changed three times in a minute. Each ten seconds' slow messages came from other servers.
3. **2,193 hosts were declared down although they ran.** The first guess was stalled leaders. But each burst followed a move of the leader's own member by a fraction of a second: hosts hung up on a server
   as soon as the map dropped it from their depot. They now stay until another server leads (`MembershipScenariosTest.hostsStayWithALeaderWhoseServerIsLeavingUntilAnotherLeads`). The grid has not run since.
   Such a leader now goes on while its successor is copied, where a follower used to take over by accident. In that test one reply still waits 306 ms, since a tiny depot is copied before its hosts have heard of the new server.
4. **The mesh is the larger half of a leader's packets:** 14,900 segments a second with servers, a fifth of them bare, against 12,500 with hosts. That count includes logs. The tunnel took 1.25 cores, and the server 0.84.
5. **A tenth of all mail took a second leg,** against 2% in the twentieth. With 140 depots, a depot less often has a fresh hint for a receiver.
6. **The cold start left a depot 30 s behind,** and the warm-up's first 45 s had a p99 of seconds. The planner does not act that early.
7. **The median is 78 ms over a floor of 18.** About 45 of those are the gaps.

Not tried: homes led beside depots, two-level routing, and fewer servers.
