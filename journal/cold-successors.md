# Cold successors

## The problem

A planned handover to a server that has never led a depot holds mail up, since that server has yet to compile a leader's code. The goal was that it adds
under 100 ms to p99.9 on one machine. Three cures were built: [a rehearsal](rehearsal.md), small real depots, and [a faster briefing](briefing.md).

## The method

`experiments/handover/run` has six depots, each with 143 hosts, 14,300 agents and 10,700 messages a second. Twelve servers have two threads each, of a quiet
machine's 32, and keep their data in memory. Five depots go in turn to servers that have never led one, and then back. The roster orders each by the map, as its planner would.

A handover **adds** the p99.9 of its worst second, less that of the median calm second. A message is **late** after 250 ms. Each figure below is the median of a run's five
handovers, and all three runs are given. The two rows of each pair ran alternately on one machine. All five checks held in every run.

## Each change alone

| Pair | Build | Cold: adds, ms | Cold: late | Warm: adds, ms | Calm p99.9, ms | Servers' µs a message |
|---|---|---|---|---|---|---|
| 1 | As it was (`d2eb09bd`) | 356, 354, 275 | 2,248, 1,433, 870 | 88, 91, 79 | 76, 68, 67 | 108, 100, 88 |
| 1 | Nurseries | 114, 126, 76 | 1, 3, 0 | 83, 87, 67 | 70, 71, 70 | 116, 118, 100 |
| 2 | Rehearsal off (`4b1cb251a`) | 331, 289, 308 | 1,654, 826, 1,062 | 89, 71, 82 | 69, 68, 67 | 96, 90, 91 |
| 2 | **Rehearsal on** | **81, 92, 82** | **2, 1, 0** | 81, 71, 69 | 71, 68, 68 | 91, 82, 83 |
| 3 | Briefing, with no rehearsal (`0caa55560`) | 367, 327, 306 | 2,223, 1,079, 1,276 | 94, 128, 91 | 79, 68, 67 | 112, 98, 95 |
| 3 | Rehearsal, briefing and [short gaps](shrinking-gaps.md) (`72b5ed1a6`) | 156, 139, 122 | 15, 2, 0 | 129, 118, 104 | 36, 30, 28 | 121, 112, 102 |

The hypervisor withheld 134, 16 and 6 core-seconds from the briefing's runs, and 57, 54 and 1 from those of the last row. No other run lost 20.
The last row had 40 s of warm-up, not 30, and the marks of `timeline`.

- **The rehearsal** takes about 225 ms off, and makes a new successor as good as a warm one. Its worst handover of 15 added 124 ms, with 9 late. It cost about 95 core-seconds
  more in the warm-up's last 20 s, for six servers. The lower CPU afterwards is probably compiling that was done earlier.
- **Nurseries** take about 240 ms off. Their worst added 181 ms, with 69 late.
- **The briefing** gains nothing here, where cold code hides all else and a leader has only five peers. From order to election took 0.8 to 1.1 s, against 1.0 to 1.7, and up to a second
  of each is the roster's review. Its gain is among [many depots](briefing.md).
- **Together they miss the goal,** as the script stands. The worst second's p99.9 was 192, 169 and 150 ms, much as with the rehearsal alone. But short gaps took 40 ms off the calm seconds,
  and nothing off a handover.

## Nurseries

`experiments/handover/nurseries.patch` gives each server that would lead no depot a small one, with a 24th of a district's hosts. Any district under an eighth of its region's largest counts as one,
so no format changes. The planner takes its leader for free, does not empty it to make headroom, and finds it no heir. Added hosts go elsewhere.

They lost for their cost. In calm seconds servers took 111, 122 and 103 µs a message, against 110, 95 and 79, and that never ends. A fleet would also have 43% more depots, and so twice the pairs of leaders.
A server that is added later gets none, and one that restarts is warm only once its nursery has come back. They need no spare heap, which is the one case for them.
The two cures never ran in one pair, so the rehearsal's lead of 30 ms is within what machines differ by.

## What is left of a handover

`experiments/handover/timeline` marks each step. These are medians of ten handovers, cold and warm, in the quietest run of the last row above.

| Step | Ends, ms after hosts are told to stop |
|---|---|
| Their last turns commit | 10 |
| The successor is elected | 17 |
| It has welcomed the hosts, and passed over its agents | 30 |
| The other leaders have heard of it | 35 |
| It has read the hosts' offers | 33 to 44 |
| A commit has confirmed it, and it has answered them | 41 to 60 |
| The hosts run again | 42 to 89 |

So the servers' part is 41 to 60 ms, in five steps of about 10. Yet three in four of the messages that took over 100 ms fell due 80 ms or more after the stop. Three causes were tried, with `trials.patch`.
Three of its six runs were void, with 549 to 1,307 core-seconds withheld.

| Guess | Trial | Result |
|---|---|---|
| A new leader grants little credit | Full credit from the start, for 14 of 30 handovers at random | 4 ms worse, give or take 8 |
| It starts with no gaps, and so sends more packets | Gaps of 12 ms from the start, likewise | 5 ms better, give or take 8 |
| The bench runs a district's 143 hosts on one thread, which must catch up | 50 hosts to a thread | Below |

| Hosts to a thread | Cold: adds, ms | Warm: adds, ms | Timed messages over 100 ms, due 80 to 500 ms after the stop |
|---|---|---|---|
| 150, one run | 106 | 110 | 115 |
| 50, two runs | 76, 90 | 81, 68 | 10, 0 |

So that tail is the bench's, since real hosts share no thread. Without it a first handover adds under 100 ms, in these two runs. Neither trial of the product was kept, and nothing was shortened.

The rest would need a successor that does its work before the election: the pass over its agents, 13 ms with the welcomes, and the judging of offers, about 19. A follower's state changes meanwhile,
so it would have to keep a session for each agent as it applies the log. Answering offers without the commit would save 8 ms, but that commit is what makes a host's lease safe.
