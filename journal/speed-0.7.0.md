# Speed on one machine, in 0.7.0

## The problem

0.6.0 missed a p99 of 25 ms on `chains.toml` in runs of over 30 s. Typed agents cost their hosts several times what raw ones do, and one agent fired only 434 timers a second.

Unless stated, runs used 32-core EPYC (family 25) virtual machines, alternated with 0.6.0, and measured 40 s after a warm-up of 20, with `scripts/measure`. The five checks held in all. Each figure in a cell is one run.
Profiles come from async-profiler, on smaller loads and four cores of a crowded machine.

| Goal | 0.6.0 | Now | |
|---|---|---|---|
| `chains.toml` within a p99 of 25 ms, at twice Kafka Streams' peak of 259,000 a second | Not at 270,000 | At 270,000 in four runs of six | Missed |
| Its CPU a message: 0.7 | 1 | 0.92 | Missed |
| Half of `steady.toml`: a p99 of 50 ms | 18 to 32 s | 14 to 21 s | Missed |
| Servers' CPU on `substations.toml`: 45 µs | 75, [measured earlier](cadence.md) | 70, in one noisy run | Missed |
| Hosts' CPU for a typed message: 0.6 | 1 | 0.74 | Missed |
| The same with a whole 4 KiB record: 0.6 | 1 | 0.59 | Met |
| One agent's timers a second: 30,000 | 434 | 28,500 cold, then 40,700 | Met once warm |

## What each change gains

| Change | Measure | Before | After |
|---|---|---|---|
| Binary values never reach the JSON parser (`RawValues`) | Hosts' cores on `chains.toml` | 2.70; 2.36; 2.25 | 1.71; 1.62; 1.51 |
| Spare segments stay for 45 s (`SpareSegments`) | Its p99, ms | 63; 58; 56 | 21; 20; 18 |
| | Its p99.9, ms | 90; 103; 89 | 26; 25; 22 |
| Large snapshots are freed 8 MiB at a time (`GradualDeleter`) | The longest synced write while 400 MB are freed, in a probe, ms | 18; 42 | 8; 7, as with no deletion |
| Piled-up timers fire in further rounds, from a sorted set | One agent's 10,000 timers, a second, on the crowded machine | 434 | 28,500; 40,700 |
| A quick path for the usual text of an `Instant`, and for a record's own kind | Reading and writing a record of five fields twice, in a loop, µs | 6.9 | 2.7 |
| | The same for a map of 36 such records | 133 | 71 |
| A kept handle for each record's constructor, and a bounded pool of buffers | Those two | 2.7; 71 | 2.4; 58 |

The first two changes ran together, and `typed.toml` ran on the machine's other half. Earlier runs with spare segments alone took p99.9 from 78 ms to 24, so the tail is theirs. Servers took 6.82, 6.40 and 5.92 cores, against 7.19, 6.22 and 5.88.
So credit, tails and holds have not made this load dearer.

A spare segment could also be kept by the log's peak length over the last one to two minutes. That gives disk space back later, and needs two counters where the age of a spare needs none.

Further rounds of timers run only while no mail waits, and each takes in every agent that is due. They start only for a timer that was overdue when its agent last fired one. So an agent that sets its timer for now spins no faster than before.

Other housekeeping: a replaced snapshot's file was already reused. The end of a backup, an abandoned draft and a group that leaves now free theirs gradually, unless the disk is short of room.
Spill files of up to 1 GiB are still deleted whole. Syncing each step would first write out pages that are about to be dropped.

## One JSON coder

A second, direct coder for plain records took hosts to 0.64 on `typed.toml`, and 0.55 with whole records, in a prototype on another machine. It lacked enums, sealed types and most text, and would have to agree with Jackson for ever.
Jackson with quicker parts gives 0.74 and 0.59, which is not clearly worse. It wrote, read and refused the same as before on 150,000 random values, three quarters of them damaged.

JSON fell from 23 to 14 µs of a typed message, and what is left is spread evenly over Jackson's layers. The other 31 µs are the handler, scheduling, sockets and waking, at six messages a burst. A coder that cost nothing would give about 0.5.
Decoded values are not kept between turns: the benchmark's whole record holds a mutable map, and `Map.put` must return the old value.

## What stops `chains.toml`

| Offered a second | p99, ms | µs a message | Runs |
|---|---|---|---|
| 270,000 | 21; 20; 18 | 32; 30; 28 | With the first changes |
| 270,000 | 29; 21; 32 | 30; 28; 29 | `20bf7d55`, on a noisy machine, where 0.6.0 had 58; 45; 84 |
| 359,000 | 31; 31; 29 | 29; 30; 29 | Alternating with Kafka Streams |
| 405,000 | 37; 33; 24 | 27; 25; 23 | Of 25 to 28 s, on two other machines |
| 486,000 | 53; 46 | 25; 25 | Of 25 s |
| 486,000, logs in memory | 44 | 23 | Of 25 s |

Machines differ by more than any option below. The runs at 359,000 had a later build than those at 405,000, and the two were not compared on one machine.

**Leaders' threads set the rate.** At 486,000 all six are 85% busy, and p99 is about 30 ms even between snapshots. Every 8 to 10 s, as the log passes its limit, a round of snapshots adds 5 to 30 ms for three seconds, with logs in memory too.

**No part of a server is large.** Of 19 µs, followers' applying takes 3.5, leaders' applying 2.7, taking in 2.0, sockets 1.7, TLS 1.2, waking 1.2 and the log's writer 1.2. Framing, Raft and ticks take 4.2.
Hosts now take 6 µs and servers 22, so 0.7 needs a quarter off the servers.

| Tried, in single runs | p99, ms | µs a message | Beside |
|---|---|---|---|
| Snapshots at a sixth of the log's rate, not a third, at 405,000 | 23 | 23.9 | 33 and 24 ms; 24.8 and 23.1 µs |
| At a twelfth | 69; 26 | 27.8; 24.9 | The same |
| Logs twelve times as long | 259, perhaps for making new files | 23.5 | The same |
| `--tuning batchMicros=1500`, at 405,000 | 34 | 24.0 | 37 ms and 27.4 µs, in a machine's first run |
| The JVM's own limits on inlining, at 486,000 | 49 | 25.4 | 53 and 46 ms; 25.0 and 24.7 µs |

None was kept. Followers that apply late were not tried again: they gave 5% of the CPU in one prototype, and [1% with a longer tail](two-beats.md#what-failed) in another.

## What stops `substations.toml`

With 240 hosts on three servers, a message took 96 µs. Sockets, TLS and waking were 30 of them, and framing, Raft and ticks 27. Applying on all three members was 18. The only plain waste was a stream that counted the roster's bundles twice in each tick, at about 1%. It is now a loop.
One full run of `20bf7d55` took 70 µs with a p99.9 of 5.4 s, on a machine whose hypervisor withheld processor time. Nothing ran beside it for comparison.

## What stops `steady.toml`

| At half its rate, on a noisy machine | Applied a second, thousands | p99, s | µs a message | Disk bytes a message |
|---|---|---|---|---|
| 0.6.0 | 183; 198; 201 | 32; 30; 18 | 81; 74; 72 | 2,807; 2,818; 2,450 |
| `20bf7d55` | 175; 208; 191 | 19; 14; 21 | 75; 72; 74 | 2,850; 2,459; 2,767 |

All six runs wrote 490 to 560 MB a second, which is [this kind of disk's roof](disk-roof.md), and used half the cores.

**Compression cannot help this load,** whose payloads and state are random. In pieces of 32 KiB, LZ4 shrank one of its segments by 6%, at 880 MB a second, and Zstandard by 7%, at 160. Neither took more than 0.3% off a snapshot.
LZ4 would cost about 2 µs a message and a new format. JSON mail shrank by 27% in an earlier trial, but no typed load has been bound by its disk. So it was not built.

**Cheaper snapshots were not built either.** At a small rate the log took 1,975 bytes a message, so even with no snapshots 200,000 a second need 400 MB. Rarer ones make the log, and so each restart, longer. The remedy is a disk for each server.
