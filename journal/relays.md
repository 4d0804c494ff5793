# Relays between leaders

## The problem

On [the grid](grid-0.7.0.md), a leader passed 14,900 segments a second with other servers, and each cost about 60 µs of its machine. A pair of leaders has 51 letters a second each way, so its trunk is either slow or wasteful.

## The least that this traffic needs

`n` busy links with a gap of `g` cost `2n/g` packets a second, and a frame waits `g/2` on each. These figures are worked out for 140 leaders.

| Layout | A leader's packets a second | A relay's | Mean wait, ms |
|---|---|---|---|
| Direct, 32 ms | 8,700 | | 16 |
| Direct, 8 ms | About 25,000 | | 3 |
| Rows and columns of leaders, 16 ms. Not built: the busiest machines would carry each other's mail | 2,750 | | 16 |
| 8 relays that all leaders use, 8 ms. Not built | 2,000 | 35,000 | 8 |
| **8 cells, and a relay for each pair of cells, 8 ms** | 2,000 | 8,750, on each of 36 | 8 |

A leader's log adds 1,250, at 312 batches a second, and its server's two seats as a follower as many. Its 143 hosts need about 12,000.

## The design

[Links](../docs/internals/links.md#relays) has the rules. These were the choices:

- **Streams lie under circuits.** A circuit ends at any gap in its bytes, and its depots then repeat all their mail. So a pair of servers numbers what it relays, and repeats it directly before it leaves a relay.
  A stream's first step goes directly too, behind all that went before. No change of path then reorders anything.
- **Frames are sealed,** since a relay could otherwise speak for any server. Each stream has a new key, so nothing of an ended stream can be replayed.
- **Relays are probed.** The first version left a relay only after a timeout. But on the grid three in ten servers that lead nothing were starved, with round trips of up to 160 ms against 3 to 11. Many such delays are too short for a timeout.
- **Each pair of cells owns a fixed share of the servers.** The first version dealt the free servers out by rendezvous hashing, where one leader's move can shift several other relays.
- **A relay is blamed only while another is heard.** Otherwise a leader whose own line stalls would shun them all.

## Measured

**In the simulator,** with 200 servers, 140 depots, 40 homes and a second of 1,000,000 messages (`RelaysTest`, with `-Dmesh.relayMillis=N`). Its lines are steady, its processors unlimited, and it has no bare acknowledgments.
Each depot has one host, so only the trunks have long gaps.

| `relayMillis` | A leader's packets a second on trunks | The busiest other server's | All trunks' | p50, ms | p99.9 |
|---|---|---|---|---|---|
| 0 | 9,119 | 2,350 | 681,000 | 37.9 | 57.0 |
| 8 | 2,583 | 12,738 | 391,000 | 33.5 | 43.7 |
| 14 | 1,880 | 9,365 | 293,000 | 37.3 | 54.1 |

**On real sockets,** four cores bore 14 servers with 9 depots, at 3,600 messages a second and `gatherPackets=100`. They were saturated, so the latencies say little. Each run happened once.

| | Servers' segments a message | Their µs a message | p50, ms | p99.9 |
|---|---|---|---|---|
| Direct | 6.8 | 777 | 77 | 290 |
| `relayMillis=8` | 7.9 | 812 | 76 | 256 |

So at that size relays lose, as they should: two links at 8 ms have as many packets as eight at 32, and the relays' own come on top. That is why they need 64 servers.
The five checks also held with relays through two pauses, a kill of two servers and a blackout of one.

Sealing and opening a frame of 200 bytes take 1 µs together in a warm loop, and leave 2.8 KB of garbage.

**Relays are off by default.** [On the grid](where-time-goes.md#each-setting-by-itself) they saved a leader 0.04 of a core and the median 7 ms, and cost the fleet 6% more CPU.

## The rest of the mesh

None of these has been measured.

- **Homes.** With [address books](address-books.md), a leader sends its homes little but 95 reports a second. Leading homes beside depots would save about 400 segments a second, and load the busiest machines. `--homes` already chooses fewer.
- **Bare acknowledgments** follow frames that break a trunk's cadence: forwarded mail, hops and reports. Address books end most of the first, and a link to a relay always has a packet to carry one.
- **Logs.** `--tuning batchMicros=5000` should cut their packets by a third, for about 2 ms a message.
