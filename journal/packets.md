# Packets, and waiting for company

## The problem

On 40 servers `fleet.toml` had a p99 of 234 ms, and seconds on the WAN. The bare round trip had risen from 3.3 to 12.7 ms.

A test machine's traffic passes two user-space threads: a tunnel, and a forwarder for the tunnel's own TCP. Under a server's load they
were 0.6 and 0.8 busy, and 0.96 at worst. The forwarder saw two to three segments for each of Hopmail's.

## The count, and the floor

Segments a message at a server's machine, in and out, from `ss`. The load is `experiments/fleet/mesh.toml` on 20 servers, so 10,000 messages
a second each. Its hosts have 200 a second, where the fleet's have 80.

| Link | No gathering | Gathering | Of which bare acknowledgments |
|---|---|---|---|
| Hosts to their leader, and back | 2.33 | 1.43 | 0.35, 0.20 |
| Hosts and followers | 0.09 | 0.09 | 0.04, 0.04 |
| Between servers: trunks, logs and pings | 1.63 | 1.32 | 0.35, 0.25 |
| All | 4.05 | 2.84 | 0.74, 0.49 |

If nothing waits, a message needs 1.6 turns and one delivery, and 1.2 legs between servers that are each counted at both ends. That is 5.0 before
logs and acknowledgments, and bursts already merge some. Beats, pulses, pings and announcements are under 5% of all. So little is left to
remove, and only waiting saves much.

## Fixed waits

Each setting held for 6 s in turn, within one run, with `experiments/fleet/fixed-waits.patch`. Times are in ms, and p99 is the median of each second's.

| Waits: turns, deliveries, trunks | Machine's segments a second | Bare round trip: p50, p99 | p50 | p99 |
|---|---|---|---|---|
| **5 servers, 1,000 hosts, 16,000 messages a second each** | | | | |
| None | 147,000 | 5.4, 26 | 46 | 103 |
| 2, 2, 0 | 130,000 | 4.4, 20 | 48 | 97 |
| 4, 4, 2 | 119,000 | 4.3, 21 | 52 | 106 |
| 8, 4, 0, and leaders paced at 4 | 108,000 | 4.9, 24 | 70 | 116 |
| **20 servers, 300 hosts, 10,000 each** | | | | |
| None | 125,000 | 5.2, 26 | 35 | 88 |
| 0, 0, 3 | 113,000 | 4.3, 20 | 34 | 77 |
| 0, 0, 6 | 107,000 | 3.8, 17 | 35 | 80 |
| 2, 2, 3 | 92,000 | 3.1, 18 | 34 | 93 |
| None, with leaders paced at 2 and the exchange at 1 | 115,000 | 4.1, 21 | 36 | 86 |
| None, with leaders paced at 0.4 | 129,000 | 5.8, 26 | 35 | 89 |

A short wait is repaid by a shorter queue, and a long one is not. On a network without a queue any wait would be pure loss.

## The choice

The wait follows the queue (`roster/Gathering`). Its measure is the spread of a server's pings, from the quickest of the last ten to their upper quartile.
Unlike the rise over a line's best, that ignores a line that has grown longer. Hosts hear it in pulses, and other leaders in announcements, so
everybody gathers longer for a slow server.

Each rule held for 10 s in turn, in one run of `mesh.toml` with `experiments/fleet/gathering-rules.patch`.

| Wait, ms | Median wait | Bare round trip: p50, p99 | The slowest server's p50 | p50 | p99 | Worst second's p99 |
|---|---|---|---|---|---|---|
| None | 0 | 7.6, 40 | 17.2 | 45.6 | 134 | 344 |
| The spread, less 2 | 1.3 | 5.6, 26 | 9.7 | 40.6 | 123 | 181 |
| 1.5 times the spread, less 1.5 | 2.0 | 4.5, 25 | 7.5 | 42.9 | 92 | 166 |

The product has twice the spread less 3. That is about the last row's wait under such load, and none at a spread of 1.5 ms, which idle machines show.

## Smaller changes, each by itself

| Change | Before | After |
|---|---|---|
| One link for two servers that dialled at once. Most pairs had two, each used one way. Bare acknowledgments for each packet of data between servers, in different runs | 0.36 | 0.28 |
| Pulses and beats wait for another frame. Packets a second on a server's uplinks | 42,700 | 41,100 |

The product has that for pulses only, since a timer for each beat would wake a quiet host more often.

## Crews on one machine

In `outage-1000.toml` the crews' p99 was 4,227 ms. The bench gave each machine a block of neighbouring hosts, so all 40 substations
on which they converged shared 8 cores. It now deals hosts out in turn, and shifts each round so that no district falls on one machine. **This is a change of the test bed,
not of the product.** The first run with it, which also had cheaper hosts and leaders but no gathering, gave 143 and 203 ms. The busiest leader's thread was then 0.92 busy.

## A WAN deposed leaders

The WAN's 20 ms is just the margin at which a line counts as slow. So some members found their lines slow while others did not, and 12 leaders stepped down.
A leader now leaves only for a member whose round trip to a majority is under half of its own. None has stepped down at a WAN's start since.

## At full size

`fleet.toml` on 40 servers then had a flat p99 of 149 ms against [234](fleet-before-gathering.md), and 227 against 4,155 on the WAN. The bare round trip was 6.0 ms against 12.7. That is
another day's machines and a rebuilt message path too, so gathering's own share is only the table's above. A server passed 3.5 segments a message: 2.0 with hosts and 1.5 with other servers.
The forwarder was still 0.8 busy, and full at worst, so a longer wait or a cap above 8 ms may gain more. Neither was tried.

The run of `fleet-peak-kill.toml` shared its first 9 measured seconds with small updates of files on its machines.

## Not built

| Idea | Why not |
|---|---|
| Moving a mildly slow server's leader | With a depot for each server, its heir would lead two, and be the slower. Gathering brought the slowest server's round trip from 17 to 8 ms |
| No bare acknowledgments | Linux acknowledges every second small segment as it is read, whatever the socket's options. It would take a transport over UDP |
| Rarer beats to followers | At most 2% of a server's packets, and finding a deaf leader depends on them |
| Fewer, larger depots | Packets follow hosts and pairs of servers, not depots, and servers without a leader would leave their tunnels idle |
| Fewer crossings | Four of the eight are two commits. Forwarding before a commit needs a protocol for aborts |
| A higher floor for a drain's window | The simulator did not show the floor to be the limit, and with gathering 20,000 agents left four depots in 2.6 s |

## Wrong guesses

That the tunnel's own thread was the limit. Its share hardly fell when packets did, since it batches. The forwarder beneath it was busier.
