# Hops into a region that has gone silent

## The problem

With a fifth of `worst-week.toml`'s fleet cut off, bystanders' p99.9 was 3.1 s in one run and 2.2 s in the next. The goal is 1 s.
A bystander is an agent whose host, depot's leader and home's leader were all elsewhere at the cut. One that hops towards the region afterwards is still a bystander, since it never runs there.

The simulator shows the same. `DarkRegionTest.atScale`, with `-Ddark.depots=18`, has that workload's traffic in districts a tenth as large, on processors a tenth as fast. A third of it is cut off.
In four runs of an earlier form of it, **427 of the 434 bystanders' messages that took over 1 s were to or from an agent that had hopped into the region.**

| Suspect | What those runs showed |
|---|---|
| Hops into the region | They went on at the full rate for 2.3 s, and again until 4 s. Each agent then stood still until it was rescued |
| Homes whose leaders were in the region | Their agents are no bystanders. Those homes had new leaders after 0.7 s |
| Mail that shares credit with mail for dark depots | None seen. Each depot has its own channel |
| The flood of rescues | Other bystanders' p99 rose from 18 ms to 250 to 540 for 2 s. That is under the goal, so the rescue's pace was left |

Hops went on for three reasons. A depot counts as in reach for 2.5 s after its last word. Its new leader, elected outside the region, then says for 1.5 s that no host is down. And so does each later leader.

Rescued agents fell into the same hole. They were sent to dark hosts that had yet to be declared down, some of them twice. Each of those deaths counted against the agent, which from the third [rests for 5 s](whom-to-blame.md).
That made the longest wait 9 s, where the rescue itself took 3.5.

## The changes

| Rule | Where |
|---|---|
| A depot is silent once its leader has said nothing at all for 200 ms since it was sent mail or a parcel. An idle link has been asked nothing, and so is never silent | `group/Leaders`, `group/Peers` |
| From level 9, a depot grants no hops while most of its hosts that are not yet down have been silent for 0.8 s. A new leader begins so, until half have answered its welcome | `depot/leader/hop/DistrictSilence` |
| A hop to either waits at its source, while the agent runs on. It leaves with the next word, or fails as before once the host is down or the depot out of reach | `depot/leader/hop/Departures` |
| No rescued or drained agent is sent to either, nor to a silent host of its own district | `depot/leader/hop/Destinations` |
| A depot that is behind is the last resort for such agents | The same |

These are simulated runs of seeds 1, 2 and 3, over the 12 s from the cut. Each row adds to the one above.

| | Agents that hopped in | Bystanders' p99.9, ms | Their messages over 1 s, of 17,500 | Rescues | The longest wait of anyone, s |
|---|---|---|---|---|---|
| Before | 139, 111, 124 | 3,218, 2,492, 2,468 | 130, 70, 108 | 9,626, 9,668, 9,711 | 9.5, 9.2, 9.1 |
| Hops wait for a silent depot | 140, 110, 107 | 3,232, 2,195, 2,239 | 116, 68, 82 | 9,658, 9,725, 9,703 | 9.2, 9.2, 8.9 |
| And for a silent district | **6, 5, 9** | 1,455, 444, 351 | 19, 9, 7 | 9,083, 9,227, 9,232 | 9.4, 8.9, 9.1 |
| Rescues avoid them too | 6, 5, 9 | **647, 538, 339** | 12, 9, 6 | 8,716, 8,738, 8,752 | **4.8, 4.4, 4.4** |

**The first rule gains nothing by itself,** though it was the whole of the plan. The hops that it holds all leave when the new leader speaks. It covers the time until then, and the second rule the time after.

The last rule comes from a fleet run, in which two depots with cold new leaders held their timers back for 8 s while rescues went on. In `EvacuationTest`, a depot that is behind was sent 169 of 2,000 rescued agents, and is now sent none.
What that does for its latency was not measured.

## A handover in the dark

A dark depot is often handed over a second or two after its election, since the member that won is not the one that the map prefers. A follower hears its hosts only every 3.6 s, so the successor counted their silence afresh.
From level 9 its briefing says how long each host has been silent (`depot/Silences`). It believes that unless it has heard the host itself meanwhile, and still gives each host half a second to answer.

| The longest wait of anyone, s, on a later build | Seed 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| Before | 3.6 | 4.3 | 4.5 | 4.3 |
| With the hosts' silences | 3.6 | 3.7 | 3.4 | 3.5 |

A fleet may gain less. In two runs without this, seven of 14 dark depots were handed over, and their successors found the hosts down after 0.5 to 1.4 s.

## On 100 servers

These are single runs of `worst-week.toml`, on different machines. The later build has the five rules but not the hosts' silences, and has all the other changes of its day too.

| With a fifth of the fleet cut off | `d2eb09bd` | `b8a685b9` |
|---|---|---|
| Bystanders' slowest 0.1%: mean wait for the sender's hop, and for the receiver's, ms | 587, 707 | **4, 0** |
| The same for their slowest 1% | 76, 114 | **6, 19** |
| Their slowest 0.1%: mean wait of the sender to run | 1,320 | **4,045** |
| Bystanders' p99.9, beside the floor's | 2,224; 91 | **3,492**; 63 |
| Recovery after a region was killed, s | 6.6 | 6.9 |

**Hops have left the tail, but the goal of 1 s is missed.** In the later run one leader had a slow processor, and held its timers back from before the cut until a minute later. That alone set the p99.9.
In the earlier run, two cold leaders did the same for 8 s. One depot in 70 that is a second behind for 1.5 s of the 20 is enough.

Of that run's 3.8 million moves, 6,918 hops were held. Its two lost regions would explain about 6,400, so calm fleets hold next to none.

## What a wrong guess costs

The hop leaves within a tick of the next frame from that depot. After a cut of 400 ms no hop failed, and no host was declared down.
No hop waited on busy or idle lines that held one packet in twenty back by up to 100 ms. The counter `hops_held` shows how many do in a real fleet.

| Option | Verdict |
|---|---|
| 300 ms of silence | 10 to 15 agents hopped in at the cut, against 4 to 10 with 200 ms |
| Ask each depot before a hop leaves | Not built. It would add a round trip to every hop on an idle link |
| Shun a whole region when all its servers are silent | Not built. Busy links need no such guess, and hosts can be dark while their leader is elsewhere |
| Rescue those that hopped in before all others | Built, and left out. Their longest wait was 2,504 and 2,656 ms with it, and 2,523 and 2,509 without |
| Divert them before their host is declared down | Not built. A wrong guess would put an agent on a host that it did not ask for |

## What is left

- Agents that leave in the first 200 ms still wait for the rescue, which is 2.5 to 3 s. A parcel cannot be called back, since its target may have committed it.
- On a link that carries no mail, the first parcel is the only question. So each such pair of depots can lose the hops of 200 ms after it.
- Every dark agent's state still moves between two logs. [A rescue that moves none](rescue-without-a-parcel.md) is only designed.
