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
