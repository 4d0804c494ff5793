# A leader with time to spare shortens its gaps

## The problem

On [100 servers](worst-week.md) the typical message took 71 ms over a floor of 17, and most of the rest was [the cadence](cadence.md). Gaps could only [stretch](stretched-gaps.md).
Yet a leader's thread was busy 47% of the time and waited for a core 13%, on a machine with 1.7 of its 4 cores idle.

## Latency that costs no packets

| Idea | Finding | Taken |
|---|---|---|
| Send once two or three frames have gathered, and not by the clock | For random arrivals it is the best rule on paper. But the two ends no longer take turns, and TCP's bare acknowledgments eat most of the gain: about 1 ms on each link is left | No |
| Batches twice as often, with the usual gaps | 6 to 7 ms less. It adds few packets, but takes as much CPU for each millisecond as shorter gaps do, or more | They shrink with the gaps, and no further |
| One beat for the whole cluster, so that trunks, deliveries and commits are in phase | Not built. A leader's 300 packets of a beat would leave together, which takes 18 ms at 60 µs each. And the machines' clocks differed by up to 25 ms | No |
| Acknowledgments and the log's gaps | From reading, none is on a message's path. Mail is delivered before it is saved, and only a spare follower's entries wait | Nothing to take |

`experiments/packets/policies` has the first on real sockets. Segments are for one link, both ways, each second.

| Link, and frames a second | Policy, ms | Segments | Bare | Mean wait, ms |
|---|---|---|---|---|
| Trunk, 110 each way | Cadence 22 | 88 | 3 | 10.3 |
| | Cadence 16 | 118 | 7 | 7.0 |
| | Cadence 11 | 157 | 18 | 4.2 |
| | 3 frames, or 30 | 94 | 18 | 8.4 |
| | 2 frames, or 30 | 138 | 29 | 4.4 |
| Uplink, 53 down and 50 timers up | Cadence 19 and 29 | 93 | 8 | 6.8, 10.8 |
| | Cadence 13 and 19 | 121 | 15 | 3.6, 7.0 |
| | 2 frames, or 12 and 18 | 111 | 20 | 6.1, 6.0 |

## The rule

One factor, from a third to three, scales a leader's gaps (`group/GapScale`). Five times a second it moves in proportion to how far the thread's load is from an aim. It replaces the stretch's two fixed steps.

| Demand | How it is met |
|---|---|
| Back off quickly | A full thread takes the factor from a third to 1 in about 0.5 s. It falls by at most 2% a step |
| Keep time in hand | The aim is 85% at the usual gaps, 75% at a half and 68% at a third. Waits for a core count as load |
| Lower no peak, and slow no drain | From 85%, or while hosts hold timers back, gaps stretch as before. A new leader starts with the usual gaps |
| Deceive no planner | A leader reports its load times the factor to the power of 0.4 |
| Spare lines and hosts | A host's gap is shortened only as far as the host offers, at level 9: its round trip, and twice its thread's lateness. A metered host offers nothing, and sends no byte for it |

## In the simulator

`ShortGapsTest` with `-Dgaps.table=true` has ten depots, at 50 messages a second for each host. It models neither the pace of reads nor bare acknowledgments.

| Least factor | Packets a message | p50, ms | p99 | Leader busy | It reports | Timers' gap over 3 s, ms |
|---|---|---|---|---|---|---|
| 1, with a quick processor | 3.5 | 43 | 76 | 28% | 27% | 28.8 |
| 0.7 | 4.3 | 31 | 56 | 32% | 28% | 20.2 |
| 0.5 | 5.4 | 23 | 41 | 38% | 28% | 14.4 |
| **0.33** | 6.7 | 16 | 29 | 47% | 29% | 9.5 |
| 1, as busy as the fleet's | 3.6 | 44 | 77 | 55% | 56% | 28.8 |
| **0.33** | 5.1 | 26 | 46 | 73% | 56% | 14.7 to 16.3 |
| 1, with a slow processor | 3.6 | 46 | 78 | 73% | 74% | 28.8 |
| **0.33** | 4.1 | 38 | 65 | 79% | 75% | 21.6 to 24.3 |

## On real processes

Settings took turns within each run, by `experiments/fleet/gap-switches.patch`. Figures are medians over a setting's seconds.
First, one machine of 32 cores had 8 servers with logs in memory, and turns of 5 s. Each cell has three runs.

| Load | Setting | p50, ms | p99.9 | Servers' cores | Hosts' cores |
|---|---|---|---|---|---|
| 143 hosts and 7,600 messages a second for each leader | Usual gaps | 32, 32, 32 | 69, 69, 69 | 6.9, 7.0, 6.7 | 3.8, 3.9, 3.7 |
| | Only batches halved | 26, 26, 26 | 61, 61, 61 | 7.8, 7.9, 7.2 | 4.0, 4.0, 3.8 |
| | **The rule** | 12, 12, 11 | 27, 29, 27 | 9.3, 9.3, 8.5 | 4.6, 4.6, 4.4 |
| `substations.toml`, whose leaders are full | Usual gaps | 70, 68, 48 | 135, 131, 96 | 12.4, 12.6, 11.6 | 8.7, 8.8, 8.8 |
| | **The rule** | 72, 68, 48 | 149, 132, 99 | 12.4, 12.4, 11.5 | 8.6, 8.9, 8.9 |

Then `worst-week.toml` ran once on 100 servers, at `b8a685b99`, with turns of 10 s. These are its calm seconds, over a floor of 13 ms. A leader had 0.1 of a core withheld.

| Setting | Turns | p50, ms | p90 | p99 | p99.9 | Hosts' cores |
|---|---|---|---|---|---|---|
| Usual gaps | 4 | 60.5 | 89 | 132 | 175 | 36.2 |
| Only batches halved | 6 | 53.8 | 82 | 122 | 178 | 37.0 |
| **The rule** | 4 | 44.4 | 72 | 120 | 198 | 38.8 |
| The rule, with an aim of 80% at a third | 6 | 44.5 | 74 | 123 | 171 | 39.3 |

**The median fell by 16 ms, and the tail did not.** Its p99.9 was 170 to 211 ms by turn, against 163 to 206. From one turn to the next, a leader's machine went from 2.1 busy cores to 2.3,
and from 23,000 segments a second to 31,000. A bolder aim gained nothing. These machines were quicker than those that gave 71 ms, where the same gain would leave 55.

## What it costs, and what is left

- A leader that has time takes up to a third more CPU, and its hosts a fifth. `--tuning leastGapPercent=100` turns that off.
- A trunk keeps the longer of its two ends' gaps. Nothing watches the exchange's thread, which writes the trunks.
- With relays on, a trunk whose gap has shrunk under twice theirs takes none.
- A drain was not timed with the rule and without it in one run.

## Wrong guesses

- **That the factor could scale the rate of packets,** as the stretch does. Gaps then vanished at 0.42, and swung between 10 and 18 ms. It now scales the gap itself.
- **That the added load could be counted from the packets of mail.** That left out timers and batches, and a leader that needed 39% reported 53%. The power is fitted: the simulator shows 0.5, and whole servers 0.25.
- **That a host could make its offer always.** It is useless where no gap is kept, so now it waits for one.
