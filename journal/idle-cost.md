# What idle hosts and groups cost

**The problem.** Packets for each machine limit the fleet's tail, and a host beat to all four members every 0.4 s. Several things that each group tells every other grew with the square of their number.

## Hosts

Followers need beats for two things: to notice that their leader has gone deaf, and to know who is alive when they take over.

| Option | Why not, or why |
|---|---|
| Rarer beats to everyone | Failures are found later |
| No links to followers | A new leader waits for a district's handshakes |
| Rare beats to followers, and nothing else | Followers count dead hosts for seconds, and outbid a sound leader |
| **Rare beats until the leader misses an answer** | Chosen. A follower outbids its leader only by the hosts that say so, and a new leader counts silence from the old one's |

The first version saved less than planned, because a link that rests for 3.6 s sent a keep-alive each way after 3. Keep-alives now wait 5 s.

## Groups

| Cost | Change |
|---|---|
| A leader whose district was mostly down looked up every host of the fleet at each tick | A running count |
| Each announcement listed the district's down hosts | The list goes until the other leader says that it has it |
| Announcements left early to share a packet, so 2.5 times a second | Once a second. They and bulletins wait 120 ms on the trunk |
| In a blackout, news went to every group at each tick | To 40 groups a tick on average |
| Each announcement brought a landmark, which its server wrote to a file | About 24 groups a second get one |
| An idle log beat every 100 ms | Every 175 ms while each is answered. At 200, followers would take the gap for a pause and wait longer for a dead leader |

## Figures

Real processes on three cores of a very busy machine, one run each. CPU leaves out the compiler's threads. The changes were not measured one by one, except as shown.

| | Before | After |
|---|---|---|
| An idle host's packets a second, with 12 hosts, 8 servers and groups of four | 38.0 | 18.3, and 12.9 with the later keep-alives |
| Its bytes a second, without IP and TCP headers | 1,152 | 423 |
| A server's share of a core: 6 servers, 31 groups, 5,000 hosts that are only in the map | 30.9% | 15.3% with the running count and the waits, and 7.3% with the rarer beats too |
| The same: 4 servers, 41 groups, 20 hosts | 13.7% | 11.4% |

**A group with next to no hosts was not halved.** Over half of what is left is timers, mostly each member's tick of 10 ms, spread over dozens of small reviews.
Silence and many waits are counted in those ticks, so an idle member cannot yet skip them.

## Found on the way

- A server that was too slow to lead, and was tried again, had its queue excused as its load's doing for 2 to 34 s, by chance. For its first 10 s back it now has no excuse (`SlowServerTest`).
- When a home asked its clients to repeat their calls, they also repeated those that it had yet to read. It now says how far it had read (`PowerCutTest`).
