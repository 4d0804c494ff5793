# A cadence on busy links

## The problem

A fleet's hosts have 50 to 80 messages a second each, and a pair of its leaders about as many. So hardly any two frames met in one packet. On `substations.toml` a server passed
2.5 segments a message. The old rule, [a wait that followed the network's jitter](packets.md), stopped at 8 ms, did nothing on a quiet network, and held commands and hops too.

## Holding, or a cadence

A **hold** keeps a frame for a fixed time, with whatever joins it. A **cadence** sends a link's next packet a fixed gap after its last. `experiments/packets/policies` tried both
on real loopback sockets, with frames at random times. Segments are for one link, both ways, each second.

| Link, and frames a second | Policy, ms | Segments | Bare acknowledgments | Mean wait, ms |
|---|---|---|---|---|
| Trunk, 60 each way | None | 154 | 37 | 0 |
| | Hold 16 | 72 | 13 | 12.4 |
| | Hold 32 | 52 | 12 | 21.6 |
| | Cadence 24 | 77 | 7 | 10.1 |
| | **Cadence 36** | 54 | 2 | 16.8 |
| | Cadence 48 | 48 | 8 | 23.4 |
| Trunk, 120 each way | None | 291 | 67 | 0 |
| | Hold 32 | 54 | 6 | 19.4 |
| | **Cadence 36** | 55 | 0 | 17.6 |
| Uplink, 80 down and 50 timers up | None | 237 | 36 | 0 |
| | Hold 16 and 24 | 85 | 10 | 11.8, 12.7 |
| | Cadence 16 and 24 | 113 | 7 | 6.5, 8.6 |
| | **Cadence 24 and 36** | 80 | 2 | 10.8, 12.4 |
| | Cadence 32 and 48 | 62 | 2 | 15.0, 16.2 |
| Uplink, 50 and 33 | None | 158 | 27 | 0 |
| | Hold 16 and 24 | 77 | 15 | 12.6, 14.5 |
| | **Cadence 24 and 36** | 77 | 6 | 9.4, 13.1 |

For as many segments a cadence waits 5 to 22% less on average, though its longest wait is longer. Two ends with one gap take turns, so each packet carries the acknowledgment of the other's.
That ends at 40 ms, when Linux's delayed acknowledgment goes by itself. So no gap is longer. A cadence also needs no rule for a quiet link. The holds are in the same script, and not in the product.

## The gap

With `n` links and `F` frames a second, a gap of `n (1/R - 1/F)` keeps a leader near `R` packets a second. It is 0 up to `F = R`, and rises smoothly. With `R` = 3,000, four busy hosts get
no gap, 29 other servers get 8 ms, and the grid's 180 groups get the whole budget. The budget of 80 ms is split as 29, 32 and 19.

## What each part gains

The load has the shape of `substations.toml`: 2,000 hosts in shared processes, 8 servers and 160,000 messages a second, on one quiet machine of 32 hardware threads. Settings took turns in one cluster,
twice for 4 s each, in three runs that alternated with 0.6.0. Latencies are the medians of each second's.

| Setting | Servers' µs a message | Segments a message | p50, ms | p99.9, ms |
|---|---|---|---|---|
| 0.6.0. Its first run was starved, and fell behind | 78, 73, 75 | 1.12, 2.38, 2.48 | 729, 61, 58 | 11,207, 161, 157 |
| No gaps | 71, 73, 76 | 2.16, 2.47, 2.59 | 94, 65, 56 | 263, 134, 188 |
| Gaps alone | 77, 78, 78 | 1.68, 1.66, 1.71 | 53, 52, 49 | 163, 127, 151 |
| And batches of an eighth of the gap | 76, 77, 76 | 1.61, 1.66, 1.65 | 53, 50, 48 | 191, 135, 156 |
| And a shared thread's tick of 2 ms | 77, 75, 74 | 1.66, 1.60, 1.64 | 51, 53, 51 | 160, 145, 155 |
| The same with batches of a fifth | 73, 69, 74 | 1.59, 1.43, 1.61 | 53, 134, 56 | 119, 403, 153 |
| A budget of 50, batches of a sixth, ticks of 1.5 | 75, 78, 77 | 1.88, 1.98, 1.98 | 58, 49, 49 | 160, 125, 143 |

The product has batches of a sixth, and no longer tick.

**Gaps cut segments by a third and the median by a sixth, and saved no CPU.** The leaders' threads were 0.85 to 0.9 busy in every row. A saturated leader's long bursts already gather frames, so 0.6.0 had
2.4 segments here, and not 3.4. What the gaps save there is spent on more, smaller batches: the followers' thread rose from 18 to 22 µs. So none of the three goals for this load holds: 0.6 of the CPU,
half the segments, and a p99.9 of 100 ms. A leader's thread takes 45 µs a message, and its profile is flat: applying entries is 30%, sockets 19%, TLS 12% and ticks 5%.

## With the other changes

`d84ab5c5` also has the planner, tails, cheaper ticks and [later optimising](cold-code.md#why-it-was-undone). It ran alternately with 0.6.0 for 16 s after a warm-up of 30, and the latencies are those of all messages.

| | 0.6.0, whose first run was starved | `d84ab5c5` |
|---|---|---|
| Servers' µs a message | 78, 75, 75 | 77, 78, 77 |
| Segments a message | 0.86, 2.59, 2.57 | 1.45, 1.50, 1.55 |
| p50, ms | 1,562, 54, 55 | 89, 75, 75 |
| p99.9 | 16,990, 210, 204 | 604, 390, 365 |
| `chains.toml`: servers' cores | 6.31, 5.42, 5.43 | 6.87, 6.33, 6.20 |

So its latency was **worse** than 0.6.0's. Later optimising is the suspect, since it cost `chains.toml` a tenth of its CPU and most of its tail.

## What a tester changed

Answers to a parcel's pieces and reports to homes had waited for the gaps, which made a 16 MiB move take 451 ms against 87. They now leave at once. The cadence starts at level 8, since 0.6.0 would hold every frame for the gap that it is told.

## Wrong guess

That the tick of 2 ms would give the 12% that it gave with 167 hosts a server. At 250 it gave 2%, which is noise.

## What waited that should not have

A second reader tested the promise that hops never wait, in the simulator, with a budget of 250 ms. The first test had moved small agents, once each.

| Case | No gaps | With gaps | Cause | Now |
|---|---|---|---|---|
| An agent of 16 MiB moves | 87 ms | 451 ms | The answers to its pieces waited, and their window takes 10 ms for a queue | Only the last answer may wait |
| One agent moves 11 times | 238 ms | 466 ms | At its chain's limit it needs its home's answer, and both the report and the answer waited | Neither waits. That gave 298 ms |
| The same | 238 ms | 298 ms | Batches were a sixth of any gap | They are at most 3.2 ms apart, as under the default budget |

Both cases now take less than a quarter longer than with no gaps. Each report may cost two more packets, which was not measured on real servers.

Hosts and servers of 0.6.0 hold every frame for the time that they are told, and were told at most 8 ms. They would have held commands for 29 ms. So there is no cadence below level 8.

Budgets of up to 10 s lost nothing in the simulator, but it does not model the pace of reads, which would have been 0.4 s. Past 250 ms a letter's round trip can also pass the
300 ms that a channel's window takes for a queue. Such budgets are refused.
