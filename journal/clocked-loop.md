# One clocked loop for a light server

## The problem

On `sparse.toml`, five servers took five cores for 8,000 messages a second. Each depot's member had a thread, and every packet woke one. Code that has just slept runs
cold, so the profile was flat and the cost followed the wake-ups. [One thread for all](wake-ups.md#the-choice) had been the cheapest, but it caps a server at one core.

## The choice

Members move between their own threads and the exchange's, by their load (`net/ThreadSharing`). A thread runs by a clock while that gathers several sockets (`net/LoopClock`).

| Question | Taken | Not taken |
|---|---|---|
| How do a member's sockets move? | Its channels keep their Netty loop, and only their place in a poller changes (`net/SocketWatch`) | Registering them with another loop, which loses half-done writes, dials and timers. A poller for each member, since one thread cannot sleep on several |
| What is a member's load? | The wall time of its bursts, its sockets' reads included | CPU time, which misses a member that waits for a disk |
| Where does a member start? | On its own thread, for its replay | |
| When is the clock on? | While ticks find two sockets ready. After that fails, it rests for 2 s | While the thread wakes often, which would slow a lone caller for no gain |
| Which nodes never share? | The roster, whose steps are long but rare. The supervisor, whose wake-ups measure the machine | |

## What it gains

Each row is a single run of `sparse.toml` on 16 cores of a slow virtual machine, whose other 16 ran a second cluster. That starves it, so the latencies are high. CPU leaves out the compilers.

| | Servers' CPU a message, µs | p50, ms | A median second's p99, ms |
|---|---|---|---|
| 0.4.0 | 635 | 10.5 | 18.7 |
| A clock from three sockets a tick, with which most leaders kept their own threads | 521 | 10.2 | 24.4 |
| **From two sockets, with a tick of 0.9 ms** | 380 | 9.5 | 20.7 |
| The same with a tick of 1.1 ms | 375 | 12.1 | 24.6 |

So sharing among followers and homes gains about a fifth, and the leaders' joining the clock another fifth. `experiments/speed/clock-settings.patch` has the losing settings.

Beside those runs, `chains.toml` took 34.6 µs a message against 39.1, with some followers sharing.

Later, `d7989d90` and `b132236d` ran in turn on a quiet machine of 32 cores, three times each. The second has every change up to it, and not only the loop.

| | 0.4.0 | `b132236d` | Ratio of medians | Target |
|---|---|---|---|---|
| `sparse.toml`: servers' cores | 5.15, 4.82, 4.93 | 2.93, 2.85, 3.06 | 0.59 | 0.55 |
| Its hosts' cores | 3.07, 2.79, 2.93 | 3.10, 3.03, 3.30 | 1.06 | |
| Its p50, ms | 4.2, 3.8, 4.0 | 7.6, 7.5, 7.8 | 1.9 | |
| Its p99 | 6.7, 6.1, 6.7 | 11.3, 11.1, 11.8 | | Under 12 |
| Its p99.9 | 9.3, 8.4, 33.2 | 13.6, 13.5, 14.8 | | |
| `chains.toml`, on 16 cores beside another cluster: µs a message | 36.3, 33.3, 32.7 | 28.7, 28.7, 27.4 | 0.86 | 0.67 |
| Its p99 | 22.9, 17.8, 18.3 | 21.7, 22.2, 20.4 | | |

## What it costs

Three servers and six hosts carried 4,800 messages a second on five cores of a busy machine. These are single runs, before and after, in turn.

| | Servers' cores | p50, ms | p99, ms | Worst, ms | Recovery, ms |
|---|---|---|---|---|---|
| No fault | 2.62, 1.95 | 5.6, 8.9 | 17.7, 17.3 | 39, 29 | |
| A leader's server is killed, and returns | 2.67, 2.29 | 6.8, 8.0 | 65, 79 | 346, 207 | 654, 498 |
| Beside a 16 MiB agent that hops every 4 s | 2.66, 2.08 | 6.8, 9.0 | 28, 19 | 87, 76 | |

The price is one to four milliseconds at the median, since a message waits for about seven ticks.

## Should busy followers share?

With six depots, those of `chains.toml` are small enough to share after all. A follower's commit then waits for two ticks, and for its neighbours' applying. That had made the p99 18.8 ms, against 0.4.0's 13.6.
With `experiments/speed/busy-followers-apart.patch`, a member that applies over 12 MB a second keeps its own thread. By arithmetic, a depot of the whole fleet has half that.

| `chains.toml` | µs a message | p50, ms | p99 | p99.9 |
|---|---|---|---|---|
| 0.4.0, the median of three runs on disk | 28.8 | 8.7 | 13.6 | 16.3 |
| Sharing, in turn with those | 23.7 | 10.9 | 18.8 | 23.6 |
| Sharing with half the tick: one run on another machine, logs in memory | 25.0 | 9.4 | 16.2 | 20.7 |
| Their own threads, beside that | 27.1 | 8.3 | 14.6 | 18.0 |

[Side by side with 0.4.0](blocks.md#beside-040), one quiet pair then had a p99 of 15.9 ms against 13.0, and a p99.9 of 20.9 against 16.8. So it wins back only about half of the tail, for most of the CPU that sharing saved.
The exchange's own clock, which mail between servers meets twice, is the suspect for the rest. It was not timed alone.

Both then ran alternately at `969fa446`, three times each. Two clusters had 16 cores each, so the machine was fuller than above. The first pair was noisy.

| | Their own threads | **Sharing** |
|---|---|---|
| 270,000 a second, on disk: µs | 34.7, 34.2, 34.9 | 33.4, 30.6, 30.8 |
| Its p99.9, ms | 42.5, 40.4, 39.2 | 31.5, 29.6, 30.8 |
| 420,000 a second, logs in memory: µs | 25.2 while catching up, 27.2, 27.1 | 27.5, 25.6, 26.5 |
| Its p99.9 | 5,190, 53, 68 | 57, 323, 93 |

So their own threads shortened the tail in one pair with cores to spare, and lengthened it in three without. Near saturation sharing was worse in two pairs of three. Sharing stays, since it is cheaper and needs no further rule.

## A leader's own sync waits a tick

A commit also needs a follower's answer, which takes two ticks. So a leader's small write waits one, in case a follower on its server syncs meanwhile (`Storage.syncSoon`).
In one cluster at the load above, switched each second for 28 s, the log's writers took 0.365 cores against 0.41, with a p50 of 8.3 ms against 8.5. Large writes gained nothing, and do not wait.

## What is left

In a profile at that load, the shared thread took 270 µs a message. Sending took 44 of them in the kernel, reading 13, TLS 25, sleeping and polling 23, members' ticks 18, and applying entries 40 for all three replicas.
The log's writer took 45 more. No part stands out, and each is paid for a tick or a packet rather than for a message.

## Wrong guesses

- **That wall time alone would do.** On starved cores a member with 3% of a core seemed to take 35%, and all kept their own threads, which starved the cores more. The thread's waits for a core are now taken off.
- **That a leader's load on its own thread says what it would take on the shared one.** Without a clock it takes far more, and so never seemed to fit. Its own thread has the same clock, but alone it seldom found three sockets a tick.
- **That moving a member after its long step is soon enough.** A depot with 670,000 agents takes seconds over its first step as a leader on starved cores, and the server's other groups lost their leaders too. A depot with over 50,000 now never shares.
  Any other member that blocks still holds up its neighbours for that one step.
