# Whom to rescue first

## The problem

In a twentieth of the grid, 0.6.0 took 8.9 s to recover from a dark region, and bystanders' p99.9 was 1.7 s. The goals are 4 s for agents that have work, and 500 ms.

A leader logged its rescue's queue five times a second, on real processes and in the simulator. That showed four things:

- The rescue begins 2.4 to 2.5 s after the cut. A district that falls silent as a whole is given 2.25 s.
- Agents with mail left first, but the idle ones followed at the same pace. Their window grew to 2,900 moves, and the queue that it built held up the mail of those that had just been rescued.
- A timer that was due did not count as work.
- Three agents in ten found no line with room when their turn came. They were dropped, and offered again only after all the others had gone.

## The change

Agents leave in the order in which their oldest mail was sent or their next timer falls due. Those whose work is over 300 ms away, or who have none, have a window of their own.
It allows 10 ms of queue, which is less than timers allow, so it yields to them. It falls back on the full pace only if they would not all have begun within 15 s.
An agent that finds no room keeps its rank among those with work, or among the idle.

These are single simulated runs, which repeat exactly. The first four rows have ten servers, 100 hosts and 40,000 agents, on lines with a p99 of 70 ms. Two districts and their leaders' servers lose power.
The others are from `EvacuationTest`.

| ms | Before | After | Which part gains it |
|---|---|---|---|
| p99 of the messages that fell due in the dark's first second, worst stream | 4,162 | 3,119 | All together |
| Bystanders' p99, in the rescue's worst second | 556 | 412 | All together |
| The same, 5 s after the cut, when the roster has judged the receivers' load | 554 | 120 | All together |
| Until the last idle agent has run | 4,500 | 5,500 | The price of the gentle window |
| p99 of ten agents' timers, among 8,000 idle agents | 1,956 | 39 | The order |
| Others' p99, while 3,000 idle agents are rescued | 136 | 50 | The gentle window |
| Until 25,000 idle agents have run, on quick processors | 380 | 520 | Its price |

## On real processes

`experiments/recovery/dark-region.toml` ran alternately with 0.6.0, on six cores beside four other workloads. The later build is `9fe41dc0`, which has all of 0.7.0's changes until then.
A blackout probes every agent, so all have work. The last two rows cut the region off instead, which sends no probes.

| ms | 0.6.0 | Now | Goal |
|---|---|---|---|
| Blackout: recovery | 7,512, 5,861, 6,103 | 6,455, 5,698, 6,447 | |
| Bystanders' p99.9 | 1,350, 1,007, 766 | 684, 428, 665 | 500 |
| Cut off: the longest wait | 6,091, 5,698, 5,607 | **9,626**, 4,182, 4,452 | 4,000 |
| Bystanders' p99.9 | 961, 695, 972 | 779, 509, 595 | 500 |

**The goals are missed.** The run of 9.6 s was not traced, since its logs were not kept. Of 4 s, noticing the outage takes 2.4. In a profile on four cores the rest was short of CPU,
with [compilers](cold-code.md) taking two fifths of the servers' share, while the dark district's leader used under a quarter of a core.

## What did not help, or was left

- A shorter queue for agents with work, of 1.25 times the path's delay and 40 ms, changed no simulated figure by more than 3%. The least window of 256 moves is what fills the queues.
- Giving a silent district 1.5 s, like a single host, would gain 0.75 s. It was left, since a stall of a region's network for 2 s would then move all its agents.
- Returns were left as they are. Their window stayed at 16 to 23 moves, and a move took 10 to 36 ms.

## Hosts that dial at once

A host that starts makes five handshakes: one to find its district, three to its depot's members, and one to ask about its devices. In a profile each cost a server about 2 ms, and the host 1.3 ms.
Of the server's part, checking the certificate took 28%, and agreeing on a key 23%.

A host gave up any link that had been silent for 2.8 s, also one whose handshake was still waiting. Once a server's queue was longer than that, it shook hands only with hosts that had left, and they kept the queue full.
A host now waits until the link itself gives up, after 10 s. It still leaves the first seed after 2.8 s, since that server may be frozen.

In the simulator, 150 hosts were killed and started again on three servers (`CrowdOfHostsTest`):

| A handshake takes, ms | p99 of the first messages before, s | After |
|---|---|---|
| 40 | 6.7 | 7.4 |
| 60 | 6.4 | 10.9 |
| 80 | No message in 60 s | 15.1 |
| 120 | No message in 60 s | 15.5 |

Below the cliff the old way was quicker. The cause was not traced. A queue that stays over 10 s still wastes handshakes, and takes about 20,000 of them at one server.

`crowd-start.toml` and `crowd-return.toml` ran at a quarter of their size and shortened, with 1,000 hosts on four cores. These are single runs, and the five checks held in each.

| | Goodput while the backlog grew, of the best | While it drained | Caught up after |
|---|---|---|---|
| A cold start, before this change | 43% for 4 s | 88% | 16 s |
| All hosts are killed for 2 s, before it | 13% | 86% | 25 s |
| The same, after it and other changes | 20% | 97% | The longest wait fell from 23 s to 16 |

So nothing collapses, but **70% is missed** while the handshakes last, which take most of the cores for several seconds. Fewer handshakes for each host would shorten that. The full size has not been run.

### The crowd, traced

On 0.8.0, 1,000 hosts and four servers shared three cores of a busy machine, and were offered 4,000 messages a second. These figures are from one run, in which the five checks held.

| | Messages a second | Of the best five seconds |
|---|---|---|
| A quarter of the hosts were killed every 6 s, three times | 5,700 | 81% |
| All were killed for 2 s, and the backlog grew for 20 s | 2,200 | 31% |
| That backlog drained | 5,700 | 81% |

For 7 s after all had returned, next to no mail moved. Handshakes were 40 to 55% of the servers' samples then, and the hosts' own side of them ran on the same cores. A kill cut about three links for each host.
So a crash loop of some hosts keeps its 70%, and a return of all does not. The likely cause is that handshakes are served in order of arrival, so that few hosts have all the links that they need until nearly all do. No fix was tried.

## The last few failures held the grid's rescue back

In [the grid's blackout](where-time-goes.md), the 4,000 hosts were declared down after 2 s. But for 5 s more, only about 4% of the waiting agents were rescued each second, and then most of the rest within 4 s.
During those 5 s, about ten dark districts changed leader again, and each new leader found its hosts down afresh. Rescues wait 250 ms after any rise in the fleet's count of dead hosts, and each wait empties the queue and resets its window.
That explanation fits the logs' times, and was not confirmed by a run. A rise now prolongs the wait only once it is a 32nd of the hosts that are left.

## Clients' copies

In that blackout the bench's probes took 29 s at the median, long after most agents were running again. Its six clients had 408,000 calls under way, and their threads were busy for 28 s.
Any election made every home ask every client to repeat all its calls, up to five times a second, and the copies went to the dark districts' new leaders. In `ManyCallsTest`, twelve elections elsewhere
had each of 40,000 calls sent 13 times. Rounds of repeats are now spaced by the number of calls, which gives 5.3. Naming the lost calls would be exact, but a home cannot know which depots a call has passed since it left.
