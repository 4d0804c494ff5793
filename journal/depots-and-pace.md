# Fewer depots, or slower paces

## The problem

With agents in an arena and bytes through the leader, `steady.toml` at 280,000 a second still cost 82 µs a message on 32 cores,
against 0.2.0's 84. Allocation had halved. The same cores had carried 490,000 a second while working off a backlog, so the
guess was that wake-ups and small batches made up most of the cost.

All runs are of 9 or 10 s on a 32-core AMD EPYC (family 25) virtual machine. **The logs were in memory**, so that
[the disk's slow spells](disk-roof.md) would not hide the CPU. They are a diagnosis, and no result.

## Fewer depots

The whole of `steady.toml`, two runs each. A third of the servers' depot threads lead.

| Depots | Applied a second | CPU a message, µs | Servers, hosts: cores | A leader's core | Machine busy | p99, ms |
|---|---|---|---|---|---|---|
| 12 | 400,000; 330,000 | 61; 72 | 17.6, 6.7 | 75% | 81% | 54; 12,591 |
| 8 | 402,000; 397,000 | 55; 56 | 15.2, 6.7 | 92% | 73% | 77; 308 |
| 4 | 356,000; 324,000 | 32; 36 | 8.4, 3.1 | 100% | 40% | 9,232; 12,394 |

The details are of the first-named run. The bad run on 12 had fresh memory to map, lost 86 core-seconds to its neighbours, and had six elections.

Four depots nearly halve the cost, but four threads cannot carry the load. The same work also cost *hosts* half as much, nearly all of it outside
the kernel. So part of the gain is the emptier machine: its virtual cores probably share physical ones. A cost for each message is therefore
comparable only between runs that load the machine alike. The bench keeps its choice of depots.

## Slower paces

Single runs, on a machine that lost 64 to 153 core-seconds of each run to its neighbours. `steady.toml` had 8 depots, and a backlog in every run.

| Leaders' pace, hosts' pace | `chains.toml` at 459,000: µs | Its p50, ms | `steady.toml`: µs |
|---|---|---|---|
| 1 ms, and 0.7 or 1.5 ms, with earlier optimising | 24.0 | 14.6 | 46 |
| 1 ms, 2 ms | 23.2 | 13.0 | 54 |
| 2 ms, and 0.7 or 1.5 ms | 22.0 | 19.7 | 45 |
| 2 ms, 2 ms | 23.1 | 22.2 | 50 |
| The same, with earlier optimising | 25.7 | 29.8 | 45 |

**The guess was wrong.** Halving the bursts saved at most a twelfth, which is within the noise, and added 5 to 9 ms to the median.
At these rates seven eighths of the depots' time is outside the kernel. A leader costs three times a follower, and that is where room is left.
