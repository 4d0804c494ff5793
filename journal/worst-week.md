# The worst week, on 100 servers

`workloads/worst-week.toml` is half of the grid: 10,000 hosts, a million agents and half a million messages a second, through a backup, a cut-off region, a surge, emptied disks and a black start.

## The questions that need many machines

One machine shows waits of 0.6 s after a handover, where a fleet shows 1 to 4. It has five peer depots where the fleet has 69, and none of its cores is withheld for minutes.
The workload's own size, 151 machines, is the smallest at which 0.7.0's figures can be compared.

1. What did the bug fixes since 0.7.0 cost a fleet? Several act on lost time and on silence, and only shared machines starve a server for seconds. The first run is of `d2eb09bd`, before any speed work.
2. Do a rehearsal, a quick briefing and a choosier planner make a handover cheap there?
3. Why does a hop of 16 MiB take 1 to 3.6 s on a fleet, and 0.2 on one machine? It needs real lines, but not many: 10 servers.
4. Do shorter gaps pay where a packet costs 60 µs? Settings take turns within the second run.
5. Does a higher priority for a server's own threads shorten their wait for a core? Every other server has it in the second run.
6. Does the planner now leave a slow processor, which set the second run's tail? The third run has no switches, so it also gives the figures of the whole.
7. The third run's last servers after the black start had each been given a second depot by the planner. Does the fourth run, whose planner gives fewer, catch up in 25 s?

## The runs

Each ran once, on other shared machines of 4 cores, and held all five checks over 202 million messages. Machines differ more than most changes do, so only what took turns within a run is a change's own gain.
The calm windows are those with a bound on p99.9. A message is late after 250 ms. The second run's gaps took turns at four settings.

| | Goal | Before, `d2eb09bd` | `b8a685b99` | `35f6b7726` | **Last, `9612a4a07`** |
|---|---|---|---|---|---|
| Cores withheld from a server; from a hosts' machine | | 0.12; 0.17 | 0.18; 0.20 | 0.30; 0.47 | 0.20; 0.33 |
| The typical message in the first 20 s, ms; the floor | 45 | 71; 17 | 50; 13 | 57; 17 | 53; 15 |
| Calm p99.9, ms | | 198 to 466 | 178 to 1,121 | 257 to 414 | 129 to 221 |
| The same, over its window's floor | 2 | 1.9 to 3.8 | 2.9 to 20 | 2.6 to 6.0 | 2.2 to 3.8 |
| Late messages in 145 s with no fault | | 193,000 | 143,000 | 146,000 | 26,000 |
| Median late messages of a takeover by a server that had never led; by another | 100 | 8,016; 2,640 | 32; 160 | 480; 480 | 112; 32 |
| The longest wait of a window with no fault, s | 1 | 2.2 to 3.7 | 1.1 to 5.4 | 1.1 to 3.8 | 1.1 to 2.2 |
| Bystanders' p99.9 while a region is cut off, s | 1 | 2.2 | 3.5 | 1.6 | 3.5 |
| Agents answer after a region loses its disks: half, 90%, the last, s | | 2.2, 2.7, 6.6 | 1.9, 4.6, 6.9 | 2.1, 2.9, 4.1 | 2.1, 3.0, 4.5 |
| Agents answer after the black start | | 14.7, 18.6, 30.6 | 12.3, 15.2, 27.7 | 12.6, 15.8, 23.1 | 12.7, 15.1, 35.7 |
| Servers have caught up, from the power's return: half, 90%, s | | 26, 38 | 16, 21 | 19, 34 | 19, 28 |
| The last of its backlog commits, s | 25 | 42 | 24 | 34 | 57 |
| Servers' µs a message | | 156 | 164 | 166 | 167 |
| Lookups at homes, millions | | 35 | 12 | 9 | 9 |
| Bounds held, of ten | | 7 | 7 | 9 | 8 |

The bug fixes cost the fleet's mail nothing that shows. They did slow the bench's commands, whose p99 went from 15 to 30 s: all of them name one shared device, which now takes [one attempt at a time](one-verdict.md).

## Where the last run's time goes

| The first 20 s, ms | Typical | Slowest 1% | Slowest 0.1% |
|---|---|---|---|
| **The limit:** four bare round trips, at p50, p99 and p99.9 | 15 | 53 | 101 |
| **Measured,** at the same | 53 | 147 | 221 |
| Mean wait of the sender to run, with any hop | 1 | 6 | 16 |
| Its turn commits | 19 | 54 | 55 |
| Delivery, with any hop of the receiver | 19 | 72 | 124 |
| The receiver's turn commits | 14 | 47 | 62 |

A leader's machine had 0.95 of a core computing, 1.37 in the kernel, 0.14 withheld and 1.54 idle. Its busiest thread computed for 39% of the time, was in the kernel for 12% and waited for a core for 19%. The disk had work for 27%.

## Each change by itself

| Change | Its own gain | Where |
|---|---|---|
| [The rehearsal](cold-successors.md) | A cold handover adds 81 to 92 ms, against 289 to 331 | One machine, alternating |
| [The briefing](briefing.md) | From order to lead in 150 ms, against 2,790. No gain in one machine's tail | The simulator |
| [Shorter gaps](shrinking-gaps.md) | p50 44 ms against 60, and none in p99.9 | The second run, in turns |
| [Held hops](silent-regions.md) | Bystanders' p99.9 0.3 to 0.75 s, against 2.5 to 3.2 | The simulator |
| [A window that allows for jitter](streamed-parcels.md#on-real-lines) | A parcel of 16 MiB takes 447 ms, against 656 | The second run, in turns |
| [The planner's one rule](one-rule-for-leaders.md) | A late leader is left in 1.5 s. Its gain in p99.9 is within the noise | The simulator |

## A wrong guess: priority

On 18 servers, four black starts took turns with the servers' loops and log writers at nice -10. Agents answered after 19.6 and 18.9 s with it, and after 31.0 and 29.9 without. But the leaders' threads waited as long for a core either way.
So every other server of the second run had that priority. Its leaders' threads waited 17% of the time in calm, against 16 and 17%, and 27% after the black start, against 31%. They had more late messages then, not fewer. It was left out.

## What stands in the way

| Goal | What stops it |
|---|---|
| A handover adds under 100 ms | The rehearsal alone met it. Shorter gaps then lowered the calm p99.9 that it is counted from, so [it adds 122 to 156](cold-successors.md) to the same worst second |
| Calm p99.9 within twice the floor, and a typical message of 45 ms | Gaps shrink only as far as a leader's thread has time, and that thread is now busy or waiting for 70%. [Its sockets](sockets-off-the-leader.md) are the next step |
| No wait over 1 s | An agent of 16 MiB stands still while its state crosses two lines of about 50 MB a second, one after the other. The medians of the two copies add up to 0.9 s, and a tenth of the hosts' copies take over 2. It needs a copy that is made while the agent runs |
| Bystanders' p99.9 of 1 s | Hops no longer hold them. The survivors take 50,000 rescues a second, each with its whole state, while some lead two depots. See [a rescue that moves no state](rescue-without-a-parcel.md). The last run's 3.5 s was not traced |
| Catching up in 25 s | Half of the servers do so in 19. In the last run one depot had no leader for 18 s, and then a processor of half the speed. The planner moved it only 33 s later, just after servers had ceased to count as newly started. Compilers take 0.6 to 1.1 cores in the first 10 s |
