# A server's wake-ups

## The problem

Three servers took 2.8 cores, compilers aside, for 12,000 messages a second (`experiments/light-load.toml`), and about 2 for 4,000.
So most of it was fixed cost. In a profile of a small `steady.toml`, homes took 12% of the servers' time, the log's writer 10%, the
exchange 8%, and depots' sockets and waits about 15%. Each entry costs two packets for each follower, and wakes every member and its writer.

All figures are single runs of 5 s, on 6 cores of a virtual machine with two to four times as much work as cores. Starved threads
batch more, so **even the counts vary by a quarter, and latencies say next to nothing**. Cores leave out the compilers.

## Options

| Three servers, three depots | Cores | Sleeps a second | Packets a second | p99, ms |
|---|---|---|---|---|
| **12,000 messages a second, with `Cadence`** | | | | |
| A thread for each member | 2.78 | 20,500 | 12,300 | 61 |
| **Homes on the exchange's thread** | 2.47 | 15,300 | 10,200 | 62 |
| And a spare follower | 2.47 | 15,600 | 10,100 | 79 |
| And at most one synced write a millisecond | 2.47 | 17,100 | 10,800 | 43 |
| One thread for all, logs on trunks, a pace of 0.5 ms | 1.97 | 8,900 | 9,500 | 40 |
| **Without `Cadence`, homes sharing** | | | | |
| A fixed pace of 1 ms | 2.29 | 19,100 | 14,100 | 50 |
| **A pace that follows the uncommitted entries** | 1.95 | 16,500 | 12,200 | 56 |
| **And a spare follower** | 2.20 | 14,100 | 10,000 | 82 |
| The same in a calmer minute, after a longer warm-up | 3.13 | 25,200 | 16,000 | 18 |
| The same from a pace of 2 ms | 2.39 | 13,200 | 9,700 | 59 |
| One thread for all, logs on trunks, 1 ms, a spare follower | 1.82 | 8,600 | 7,800 | 58 |
| **4,000 a second, homes sharing** | 1.96 | 16,900 | 9,700 | 35 |
| **And a spare follower** | 1.82 | 13,500 | 7,700 | 64 |

A spare follower is one whose last acknowledgment came after enough others. It gets entries every 4 ms, or every 64 KiB. Each real run
with it had the worse p99, so its price was also measured on the log's simulated clock, with an entry each millisecond:

| One-way delay, ms | `Append` frames saved | A commit's p99 without and with, ms | Worst, if followers pause for 10 ms in turn |
|---|---|---|---|
| 0.05 to 0.1 | 36% | 1.11, 1.17 | 1.2, 4.1 |
| 0.2 to 0.4 | 29% | 1.57, 1.70 | 1.7, 4.2 |
| 1 to 2 | 18% | 4.31, 4.58 | 4.8, 7.3 |

## The choice

Homes share the exchange's thread, a leader's pace follows its uncommitted entries, and spare followers get bundles. [A later entry](leader-pace.md) times each alone.

One thread for all was the cheapest by about a fifth, and is `experiments/speed/one-thread.patch`. It caps a server at one core, and a
fixed share of depots for each thread would put two leaders on one after a failure. It needs members that move between threads with
their load, which [came later](clocked-loop.md).

Together they do little more than make up for `Cadence`. Two depots of `chains.toml` at 48,000 a second, in alternate runs:

| | Cores | Sleeps a second | Packets a second | p50, p99, ms |
|---|---|---|---|---|
| 0.2.0 | 2.27; 1.94; 2.43 | 17,700; 12,700; 19,700 | 8,400; 6,800; 9,500 | 10, 22; 14, 33; 9, 15 |
| `21b9211` | 2.27; 2.13 | 14,800; 17,700 | 9,500; 10,400 | 9, 19; 7, 18 |
| Slowing one entry sooner, with fewer idle ticks: not taken | 2.02 | 12,300 | 8,600 | 13, 33 |

Three idle servers sleep 2,600 times a second, mostly for their ticks. Five ticks to a follower's wake-up made it 2,200, but a
cascade then passed the memory budget (`experiments/speed/idle-follower-ticks.patch`).

## What went, and what stays

| | With | Without | |
|---|---|---|---|
| Reserved cores, two depots at 60,000 a second: p99, ms | 1,152 | 49 | Deleted. Other programs used those cores too, so this does not repeat [the quiet test](leader-cores.md) |
| `Cadence` and the machine's load | See above | | Deleted |
| `HeapWarmer`, through a kill: all pauses, and their p90, ms | 2,061, 31 | 4,921, 98 | Stays |
| Ten of the collector's settings: pauses, their median and p90, ms | 122, 13, 31 | 35, 32, 107 | They stay |
| Uncommon traps: cores compiling around a kill; recovery, ms | 0.97; 761 | 0.38; 492 | They stay. Without them depots took 1.33 cores outside the kernel, against 1.21 |

The run without traps was also the one without `HeapWarmer`.

## Wrong guesses

- That [a large frame's two extra copies](fragments.md#the-cost) cost 7%. In a profile of `chains.toml` they were about 0.5% of the servers' time, so they stay.
- That announcements, hearings, pings and trunks' signs of life matter among 40 servers. By their intervals they come to about 500 packets
  a second for each, against over 30,000 for its hosts. That is arithmetic, not a run.
- That a slower exchange would show a gain. At 1 ms against 0.25, the noise was larger than any difference.
