# Failover, drains and rescues with 400,000 agents in a depot

## The problem

`workloads/grid-agents.toml` has 2,000,000 agents in five depots on one machine of 32 cores. With 0.4.0 a leader's kill took 1.8 s, a drain of 100,000 agents 9.7 s, and a rescue of
400,000 18.6 s. The bounds are 1, 5 and 10 s. Half of the cores were idle.

`experiments/recovery/busiest` shows the busiest threads after each event. The calm load keeps each leader's thread 60 to 70% busy, and in a rescue all five are at 80 to 90%. So the idle cores are of no use to them.

## The result

This is one run of the whole workload at `df35eedd`, on 32 cores of an AMD EPYC. The five checks held, and so did the bounds on hops. **The rescue still misses its bound.**

| ms | Bound | Now | 0.4.0, in an earlier run |
|---|---|---|---|
| Calm p99.9, before and after the events | 200 | 87 and 95 | Within it |
| Recovery from a leader's kill | 1,000 | 579 | **1,800** |
| p99.9 around it | 500 | 333 | |
| The drain | 5,000 | 3,856 | **9,700** |
| Recovery from a region's blackout | 10,000 | **18,186** | **18,600** |
| Bystanders' p99.9 in the last two | 500 | 416 | |

The other figures from 32 cores are of a shortened copy, with the same events within 80 s.

## A change of leader

A district stands still from the kill until the new leader has made a session for each agent, and judged each host's offer of its copies. The floor is 0.1 s until the killed process's sockets close, an election and a commit,
and three passes over cold memory. A pass reads five cache lines of an agent, or about 50 ns with the misses overlapped, which makes 0.2 s in all.

These are single runs on six cores, with 300,000 agents and three hosts in a depot, and a tenth of the mail. Each column includes those before it. Times are in ms.

| | Before | Less for each agent | One pass, in batches |
|---|---|---|---|
| Sessions are made | | 138 | 115 |
| Three offers are judged | | 465 | 110 |
| Recovery | 1,637 | 1,046 | 650 |

- **Less for each agent.** A host's agents are a list, not a hash set. An agent at rest gets no review and no record of its hops. Displaced agents are found afterwards, 1,000 a tick. The bench's own fix, below, is in this step too.
- **One pass, in batches.** Judging an offer had been four loops in one method that ran once for each host, at 1.5 µs an agent. It is now one, in a method for 64 agents that reads them ahead. A host wakes only the
  guests that were held back. This step also has `Tier0ProfileDelayFactor=1`: with a start cache, the JVM had interpreted rarely trained code for a hundred times as long.

Three later changes were not measured by themselves. The welcome leaves before the pass, so hosts list their copies meanwhile. A leader that hands over says so before it drops its sessions. And all offers are judged in one step.

A hand-back to a restarted server is slower than a kill, since that has never run a leader's code. Its second had a p99 of 615 ms, and of 1,148 before the last two changes.

## A drain

The window allowed a quarter more than the least delay seen, and 2 ms. It began at 24 moves, and took 5 s to reach 18,000 a second. Each collection or slow sync cut it again.

A drain now has a schedule of 3 s. While it is behind, a second window applies, which allows half as much again and 30 ms. A drain that keeps up is as gentle as before. What a line has shown that it takes
still bounds the bytes on it.

| 100,000 agents, single runs | Six cores: ms | Bystanders' p99.9, ms | 32 cores: ms |
|---|---|---|---|
| Before | 8,282 | 91 | 9,700, with 0.4.0 |
| The second window, with 20 ms | 9,019 | 159 | 5,698 |
| Cheaper moves, more credit and fewer sweeps, as below | 4,977 | 157 | 6,939, on a machine whose cores were shared |
| 30 ms, and a least window that suits the schedule | | | 4,379 |

In `EvacuationTest`, on a jittery simulated network, the schedule alone takes 25,000 agents from 6.4 s to 2.7.

**Other mail does pay for it.** In the last run the p99 of all mail was 90 to 262 ms in the drain's first three seconds.

## A rescue

| Cause | Change | Seen |
|---|---|---|
| Silence was counted in ticks, and a busy thread skips ticks | A late tick counts for up to five | Hosts were declared down after 2.4 s, not 5.4 |
| Each host that was declared down set off a walk of all such hosts' agents | Only its own are walked | |
| 512 parcels to each of four depots, at about 70 ms each, allow 29,000 a second. 30,000 were seen | 2,048 for agents that must move | 45,000 to 50,000 a second for small agents, with the next two rows |
| A departure waited for a dozen cache misses in turn | They are read ahead. Trails are not decoded for a cause, and status does not read every displaced agent | The source's leader took 21 µs an agent, not 27 |
| Sweeps and reports to homes went on at their full pace | An eighth of it, while crowds move | |
| Agents left in the order in which they had come | Those with mail go first | In `EvacuationTest`, their mail's p99 fell from 1,864 ms to 600 |

In the shortened copy, these changes and the bench's took recovery from 21.6 s to 17.7. A run between them, on shared cores, took 25.4. The first five seconds move only about 20,000 agents each,
probably because the code is cold and those with mail are the larger ones. Raising the most moves under way from 4,096 to 6,144 showed no gain.

**The bound of 10 s is out of this design's reach.** All 400,000 agents leave one depot, through one thread. At 21 µs each that is 8.4 s, of which about a fifth is for the bench's probes. It begins after 2.3 s of silence, and
the same thread saves or forwards 20,000 messages a second. The profile is flat: freezing the agent is 16%, and cutting and sending its parcel 11%. The four receivers have a third of a thread to spare.

The table's last row matters more in use, since few agents of a dark region have mail at any moment. The bench cannot show it, because it probes every agent.

| Not built | Why not |
|---|---|
| Parcels that are copies of the arena's blocks | Members lay their tables out differently, and must cut the same bytes |
| Running an agent on a host of another district without moving it between depots | A host has one uplink, and its depot fences its copies |
| Smaller districts | Several leaders would share a region's rescue. That is a layout, which `--district-size` gives today. It was not measured |

## The bench's own share

It drew its probes after the fault had landed, by walks over all 2,000,000 names, and that time counted as recovery. It now draws them first.

All probes went through one client, which takes about 30 µs for each, or 12 s for a region's. Workloads of 200,000 agents or more now share them among up to six. Their number and their due time are as before.
So 0.4.0's figures for the kill and the rescue include some of the bench's time.

## Wrong guesses

That the collector's copying of new sessions was much of a takeover: its pauses came to 35 ms. That a larger window alone would speed up a drain: on six cores it only raised the others' latency.
