# Credit from the receiver

## The problem

On 200 servers `grid.toml` collapsed: five slow depots were buried by the other 195, which sent 487 million probes. Three flaws formed a loop.

- Each channel's window began at 256 KiB, whatever the number of senders. Mail without a hint was charged to its home's channel, and so escaped even that.
- After an election in any group, every depot probed all mail that was 200 ms old. With 400 groups that was most of the time.
- A leader took all that had arrived before it sent a heartbeat, so it was deposed for being busy. Its heir got the same windows again.

`ManyDepotsTest` and `FanInTest` show that in the simulator. A fourth flaw was found on the way: the windows of a district's hosts also ignore their sum.

## Options

| Option | Verdict |
|---|---|
| Smaller first windows, shared among senders | A prototype. Bystanders waited 19 s, since stuck mail filled the smaller channels to homes sooner |
| Homes answer with the place, and never forward | Not built. Every first letter would take three legs for two, and leave the fast path |
| One grant for all senders, adjusted by the queue | Not built. One busy sender needs a large grant, and then the sum has no bound |
| Windows from each sender's own rate of answers, with no grant | Not built. It cannot tell a slow path from a queue, and 200 senders with two letters each have too few samples |
| **A grant for each sender, from what the receiver has taken from it** | Chosen. It needs no search: at saturation the pace is the capacity. It rides on a field that announcements already had, so it protects a depot from 0.6.0's senders too |
| Forwarders keep what they passed on, and tell senders only on trouble | Not built. It would spare a frame for each forwarded letter, but hold two seconds of names, and free a home's channel only after a second |
| **Forwarders always tell the sender where its mail went** | Chosen. Every letter is then charged to the group that has it, so an election needs no probes at all |

The channel's own window stays, since only the sender can see a queue on the line.

## What it gave

All figures are from the simulator, with one seed, unless they say otherwise. The first four changes were built together, so their separate gains are known only from the prototypes of each:
on `slow-depot`, 2,130 messages a second became 2,580 with short steps, 5,260 with a shared window, and 6,630 with probes on evidence.

| | Before | After |
|---|---|---|
| Backlog 23 s after a 5 s stall, 24 depots | 45,775, and five leaders lost | 25, and none lost |
| Probes in 5 s of elections elsewhere | 478,462 | 737 |
| MiB proposed in 12 s without a commit | 104 | 7 |
| p99 between sound depots meanwhile | 9,932 ms | 11 ms |
| 50 depots write to one, with a threefold burst | 390 a second, 13.7 probes a message, still behind after 35 s | 2,100 a second, 0.00 probes, caught up after 4 s |
| Large letters that reached a stalled depot with 2 MiB for them | 10 MiB | Under 6 |

With 200 depots that all write to each other, a steady overload gives 867 messages a second each. A threefold burst gave 616, 780 and then 864 to 920, with no election and under 0.002 probes a message.
0.6.0 did not collapse there either: it gave 435, 835 and then 839 to 999, with 0.02 probes at worst. An even overload was never the trouble. One slow depot among quick ones is.

That run also shows a price. In its first seconds four fifths of all mail passed a home, at 60% of capacity, and p99 was 319 to 529 ms against 120 to 155. The simulator charges each notice as much as a letter.

## Hosts

Eight depots with 60 hosts each can apply about 1,800 messages a second each. Offered 6,000, they applied about 300, in 0.6.0 and with all of the above alike.
Each host's timers start with 256 KiB and never go under 8 KiB, so timers took all of the leader's time, and their mail gathered unsent.

| Change, each on top of the last | Applied a second | Backlog after 12 s |
|---|---|---|
| Pings wait as long as mail does | Not run here. With 48 depots of one host it changed nothing, and was dropped | |
| Pings are answered only as mail is taken, while mail waits in the inbox | 300 | 32,000 after 9 s |
| Hosts get credit by the same rule as groups | 1,400 to 1,850 | 39,000 |
| Pings are also held while ticks are late | 1,700 to 2,200 | 2,400 |

The second row failed since the inbox was empty: mail's round trip had grown so long that it waited at its senders. A first base of 64 KiB for hosts, in place of 256, changed nothing.

## Mail that is handed to its host

It used to be saved by itself after 40 ms, or 300 once half the hosts held timers back. At the start of a burst that doubled the work of nearly every message before the longer wait set in.
A constant wait took the burst's first two seconds from 206 and 213 messages a second to 238 and 307, with 48 depots. Steps of 25 ms in place of 10 made no clear difference.

## A bug that the new timing showed

`DiskQuotaTest` then passed a follower's quota by a quarter. Mail that comes back from a retired agent is written to disk again, and one record could return 16 MiB.
Pacing those records did not help alone, nor did smaller spill segments, which were dropped. The follower's old copies stayed for about seven seconds, probably pinned by its snapshot.
Records of 1 MiB at all times were too slow for `WaitsEndTest`'s 200 MB. So they are that small only near the quota, and past seven eighths of it one goes every 5 s.

## On real processes

Three runs each, in turn, on an otherwise idle machine of 32 cores. `faults/operations/slow-depot` had six of them, and `chains.toml` had 16 at the same time.

| | 0.6.0 | With credit |
|---|---|---|
| `slow-depot`: probes a message | 1.24; 0.29; 0.49 | 0.00 each |
| Messages a second over 30 s, of 7,020 offered | 4,101; 7,013; 5,291 | 6,076; 7,020; 7,020 |
| Changes of the slow depot's leader | 0; 0; 0 | 1; 0; 1 |
| `chains.toml`: p99 in ms | 86; 67; 64 | 51; 81; 47 |
| Its p99.9 | 135; 101; 106 | 85; 161; 77 |

So the script still fails two runs in three, on its one change of leader. Whether that was an election or a hand-over for slowness was not looked at.

## Left open

- While a depot is out of reach, homes are still asked about each receiver. That made 0.6 probes a message in `FanInTest`'s pause.
- Clients' requests, sweeps and parcels' large pieces that pass a small grant are bounded by their own windows, and not by credit.
- Every channel is still reviewed at every tick.
