# A hot agent's mailbox: moving or anchored

## The problem

A hop between districts moves the agent's state and mailbox to another depot. At ten hops a second that is many parcels,
and mail has to chase them. An anchored mailbox would stay at one depot while only the working copy moved, but each turn
would then cross the distance to that depot.

## What was built

A stand-in. A patch to `cluster/Planner` gives all three regions that the hot agents roam one depot, led from the first.
So their mailboxes never move, and two thirds of their hosts are a round trip from the leader. Senders in three other
regions keep their own depots.

Anchoring of single agents was not built: no test for being hot, no release of the anchor, and no second uplink for a
host. The stand-in also has four depots against six, and puts each crew in one depot. Both flatter it.

## Options

`anchors.toml`: 50 hot agents, a tenth with 64 KiB of state, and 4,000 messages a second.
[experiments/](../experiments/README.md) has the method. Times are in ms.

| Round trip, time between hops | Mailbox | p50 | p99 | Hop, p50 | Server cores | Log bytes a message | Mbit/s |
|---|---|---|---|---|---|---|---|
| Flat, 100 ms | moving | 5.6 (5.5-6.5) | 12.3 (11.8-27.2) | 7.8 | 5.8 (5.7-6.2) | 2,310 | 307 |
| | anchored | 5.5 (5.3-5.6) | 13.4 (10.4-19.2) | 5.7 | 3.9 (3.9-4.0) | 517 | 127 |
| 40 ms, 400 ms | moving | 106 (106-108) | 210 (209-213) | 149 | 5.2 (5.0-5.6) | 1,036 | 146 |
| | anchored | 145 (145-146) | 226 (225-226) | 126 | 4.1 (3.9-4.2) | 676 | 100 |
| 40 ms, 100 ms (one run) | moving | 129 | 268 | 149 | 5.6 | 1,910 | 256 |
| | anchored | 148 | 269 | 127 | 4.1 | 799 | 143 |

## Choice

The mailbox moves. Its mail is no slower on a flat network, its median is lower at a distance, and a host needs only its
own depot. Anchoring wins on bytes and on the time of a hop, so hosts among which large agents hop fast are best put in
one district.

## What failed

A trial on a starved machine, anchored at 40 ms with a hop every 100 ms, applied 577 of 3,043 messages a second and did
not settle. The likely cause, since fixed, was that an agent always due to hop ran its timer before its mail, so its
mail's turns were fenced. The figures above are from before that fix.

## Wrong guesses

Chasing looked like the cost of moving. It adds only 0.3 legs to a message, and 0.7 at the worst pace. The cost is bytes.
