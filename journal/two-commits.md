# Two commits or three

## The problem

Mail between districts took three commits: the sender's turn, the save in the mailbox, and the receiver's turn. Each waits
for a majority, which is a round trip when replicas are in different regions. `depot/Express` hands mail to the host
before it is saved, so that the receiver's turn both saves and applies it. The price is a second path, with a fallback
for when no turn comes back.

## Options

`commits.toml`: 30,000 messages a second among 16,000 hopping agents in three regions. The other side is the same build
with `Express.hand` always declining. [experiments/](../experiments/README.md) has the method. Times are in ms.

| | Two, flat | Three, flat | Two, 40 ms | Three, 40 ms |
|---|---|---|---|---|
| p50 | 5.1 (4.9-5.1) | 6.4 (6.1-6.6) | 106 (106-106) | 148 (148-149) |
| p99 | 13.9 (9.6-16.0) | 14.9 (13.3-25.4) | 122 (113-133) | 159 (157-182) |
| p99.9 | 28 (15-35) | 35 (32-41) | 151 (148-157) | 184 (184-205) |
| Cores, servers and hosts | 6.1 (5.9-6.2) | 6.0 (5.8-6.1) | 6.5 (6.3-6.9) | 6.2 (5.9-7.1) |
| Log bytes a message | 497 | 719 | 498 | 719 |
| Mbit/s | 512 (507-520) | 630 (627-630) | 524 (521-533) | 628 (617-645) |

## Choice

Two. It saves one round trip, 31% of the log and about a sixth of the network traffic. Three commits remain as the
fallback.

## Wrong guesses

One commit fewer looked like less CPU. At this rate there is no difference. On a flat network the tails' ranges overlap
too, so only the median is a proven gain there.

## Outside mail

On the fleet's WAN, outside mail is 1% of messages and was the whole p99: a first contact paid for opening the lane, for the
save and for the turn, a median of 118 ms against 68 for agents' mail.

| Option | Result |
|---|---|
| The opening carries the first message | Not built. A late repeat after the lane is closed would save the message again, unless closed lanes left a floor behind |
| Predict the mailbox's number, and send the host the message at once | Not built. A refused message's number can go to the sender's next one, and the turn would then consume the wrong message |
| **Send it under its lane's number, and have the turn's record name its epoch and digest** (`depot/Previews`) | Median 93 ms, at 250 hosts. On one machine, 8.7 ms became 7.4 |

The save is still logged by itself, so the sender's receipt does not wait for the handler.
