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
- A handover during the rescue costs up to 2 s, since the new leader must find the hosts down afresh. In runs that logged their leaders, the longest wait was 5.0 s with one and 3.6 without. In a fleet run, seven of the 14 dark depots were handed over 3 s after the cut.
- Every dark agent's state still moves between two logs. [A rescue that moves none](rescue-without-a-parcel.md) is only designed.
