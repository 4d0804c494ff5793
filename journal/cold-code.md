# Cold code

## The problem

A cold cluster should do 70% of its warm rate in its first 10 s, and a power cut of everything should be over in 8 s. **Both goals are missed.**

A server's optimising compiler has about the same work to do after every start. In a log of its compilations, each server still optimised about 17 methods a second after 20 s of load.
Five in six were compiled for the first time, so wrong guesses are no longer the cause. During a rescue that compiler had two fifths of the servers' CPU.
JDK 25's start cache holds classes and profiles, but no machine code, so none of this work can be done beforehand.

## Options

Five variants ran side by side, each on six cores of a quiet 32-core machine, and with the flags on servers and hosts alike. The workloads are in `experiments/recovery`.
`cold-start.toml` offers more than the cores can carry. Its warm rate was 45,000 to 80,000 a second, with no clear order among the variants but the last.

The first round tried a lower priority for the optimising compiler's threads, and compiling whatever the start cache names as soon as its class is ready (`AOTCompileEagerly`).

| Three runs each | `cold-start`: thousands a second in the first 10 s | `dark-region`: recovery, s | Longest wait for a safepoint, ms |
|---|---|---|---|
| As it was | 27, 21, 35 | 7.5, 7.6, 7.0 | 70 |
| Nice 10 | 27, 23, 33 | 7.1, 6.8, 7.6 | 179 |
| Nice 19 | 25, 27, 38 | 6.8, 8.4, 7.1 | 477 |
| Nice 19, and eager | 31, 28, 41 | 7.3, 6.5, 6.2 | 1,343 |
| The same, optimising after 2,048 calls | 25, 22, 31 | 6.3, 7.4, 8.4 | 879 |

A starved compiler holds up its whole JVM at the next collection. Stalls of that length can bring false elections, and the gain is too small for that.

The second round made the optimising compiler wait. Each variant but the first and last also raised its thresholds for code that the cache has not seen optimised, about sixfold.

| Two runs each | `cold-start`: first 5 s | First 10 s | `dark-region` | `power-cut-quarter` |
|---|---|---|---|---|
| As it was: after 16,384 calls | 15, 18 | 28, 33 | 7.8, 6.9 | 18.2, 17.1 |
| **After 65,536** | 26, 27 | 33, 35 | 7.3, 5.3 | 16.3, 12.7 |
| After 262,144 | 27, 26 | 29, 34 | 7.1, 6.7 | 14.2, 13.1 |
| After 65,536, and eager | 22, 28 | 30, 42 | 6.4, 6.7 | 20.9, 16.8 |
| No optimising compiler | 34, 39 | 39, 46 | 6.0, 6.1 | 12.4, 10.1 |

The second row was taken at first, and [then undone](#why-it-was-undone). Its two changes were not measured apart. The third warms too slowly, and eager compiling adds 2 to 4 s to every start.

The last row bounds what any schedule for that compiler can gain: about 60% of the warm rate. It ends at about 50,000 a second.

## Not built: a rehearsal before a server leads

It would only move the compiler's work before the first message. After a power cut every server is cold, and mail would wait for the rehearsal too.
A single server that returns already runs a follower's code under load before it is given a lead.
That proved too little on a fleet, so a server that leads nothing [now rehearses](rehearsal.md).

## Beside 0.6.0

These ran alternately, each on six cores beside four other workloads. The later build is `9fe41dc0`, which has all of 0.7.0's changes until then.

| | 0.6.0 | Now | Goal |
|---|---|---|---|
| `cold-start`: thousands a second in the first 10 s | 38, 35, 47 | 40, 45, 41 | |
| In the last 10 s, which end after 40 | 103, 118, 119 | 91, 98, 94 | |
| The first, of the last | 37, 30, 39% | 44, 46, 44% | 70% |
| `power-cut-quarter`: recovery, s | 20.6, 16.4, 17.1 | 17.1, 13.8, 13.9 | 8 |
| `leader-kill`: recovery, ms | 1,703, 1,765, 648 | 1,577, 603, 759 | 1,000 |
| Its longest wait, ms | 3,535, 985, 810 | 896, 749, 782 | 2,000 |

**The rate under overload after 30 s is a sixth lower than 0.6.0's,** so most of the better share is no gain. The cause was not traced. Later optimising may be part of it, though the two runs above showed no such price.
`leader-kill` was sized as 80% of the 70,000 a second of the earlier rounds. In this one the cores carried more, so it was about 60%. A kill at a true 80% has not been measured.

## Why it was undone

Later optimising had a price after all. `chains.toml` ran on 16 threads of a quiet machine at `aed90bad`, alternately with and without it, for 15 s after its warm-up of 20.

| | Optimising later | **As it was** |
|---|---|---|
| Servers' cores | 6.96, 7.16, 7.17 | 6.55, 6.37, 6.32 |
| p99, ms | 83, 40, 73 | 25, 23, 24 |
| p99.9 | 119, 72, 101 | 81, 29, 44 |

That costs more than the start gains. `experiments/speed/later-optimising.patch` has the losing flags. The tables above, and those of [the rescue](rescue-order.md), were measured with them, and not again without.

## A power cut on 32 cores

`power-cut.toml` ran alternately with 0.6.0, with the cut after 18 s of load. With cores to spare, the compilers' schedule changes nothing.

| Seconds from the cut | 0.6.0 | Now |
|---|---|---|
| The power returns | 3 | 3 |
| 33 JVMs have started, and the last server listens | 6.3, 6.6, 6.1 | 6.2, 6.1, 6.1 |
| The last depot has replayed its log, and leads | 11.0, 12.5, 11.4 | 11.6, 11.7, 11.7 |

So 2 s would have to do for the replay, for loading 30,000 agents and for the probes. The replay alone takes 5.5 s, for a million messages on three threads.
[Snapshots more often](full-restart.md#not-built) would shorten it, at a lasting cost in disk bytes, and would still not meet the goal.
