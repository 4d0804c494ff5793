# Sharing an overload

[Flow control](flow-control.md) ended collapse, but left two complaints. Goodput under overload was 52 to 88% of "the peak", and just past
the peak some messages waited 9 s while others did not wait at all.

Runs here are single, on virtual machines of 8 cores that held a whole cluster. One machine's speed varied by about 15% between runs, and
two machines' by twice, so only figures in one row compare. Times are in ms.

## Why goodput seemed to fall

| Cause | How it showed | Change |
|---|---|---|
| The bench's peak was the best five seconds | Those fall in the drain, when agents send 16 messages a turn and have stopped hopping. One run of `steady.toml` that sustained 118,000 a second had a "peak" of 241,000 | `scripts/overload` finds the sustained rate |
| The bench chose depots by the offered rate | At 272,000 a second `overload.toml`'s mix got smaller districts, and 71% of its hops moved a mailbox, against 15% | At most three depots for each 8 cores |
| The compilers | They took 1 to 4 of 8 cores in the first half minute of load, and goodput rose steadily through each short overload | The script warms up for 30 s |
| Mail that waited 40 ms for its turn was saved by a commit of its own | 21% of messages on `chains.toml` at five times its peak | 300 ms while the depot holds timers back. Its gain was within the noise |
| A depot that fell behind while agents were being created counted them as attracted | One let in a hop at a time, lost a tenth of its agents, and took 2,000 at once at the end | Only hops count |

Lookups stayed under 0.035 a message in every burst, and were not the cause.

## What the window should count

The first design limited all of a host's unapplied turns. Whenever mail paused, as it does for any server's collection, timers took the whole
window in each round trip. On `chains.toml` each of those starts ten messages, and the window swung between 128 KiB and 1.5 MiB. A host with
a hot receiver had no room for timers at all.

Its signal, the time of a commit, also missed the queue in front of the leader. With 300 agents flooding from two hosts, commits took 25 ms while the
window stood at its largest, 4 MiB.

| Design | Where |
|---|---|
| A. The depot sizes one window by its commits, for all turns | `experiments/overload/commit-time.patch` |
| B. The same for timers' turns alone. It takes smaller steps, and gives late hosts larger shares | `experiments/overload/depot-shares.patch` |
| **C. Each host sizes its own by a ping's round trip**, for timers' turns alone, with a target that rises as they get later | `flow/LoadWindow` |

| Workload | Measure | A | B | C |
|---|---|---|---|---|
| `chains.toml`, 300,000 a second offered | Least and most late host after 12 s, in seconds | 2.4 and 6.9 | 4.4 and 4.9 | |
| The same, on a machine that nearly kept up | Thousands a second; p99.9 | 259; 5,145 | | 290 to 295; 537 to 950 |
| The same, on a slow machine | Thousands a second; outside senders' p99 | 173; 384 | | 133 to 151; 376 to 432 |
| `overload.toml`, three machines | Commands' p99 | 185, 204, 194 | | 182, 154, 216 |
| | Commands' worst | 426, 526, 417 | | 310, 337, 402 |
| `experiments/overload/uneven.toml` | Other agents' p99 | 445 | 121 | |
| The same, on a slower machine | Thousands a second; other agents' p99 | 81; 856 | | 102; 423 |

B and C were never run side by side. C was chosen since one rule serves hosts, depots and clients, and it sees every queue that a turn passes.
On the slow machine C rested at its least size, then 32 KiB, and took its own queue for the path's delay. That size was halved afterwards.

## The target

A quarter of `steady.toml`, with 190,000 a second offered, on two machines:

| At first; more for each doubling of lateness | Thousands a second | Outside senders' p99 |
|---|---|---|
| Design A | 112, 109 | 228, 265 |
| 7; 2 | 71, 82 | 159, 158 |
| 12; 4 | 116, 88 | 559, 231 |
| 20; 4 | 95, 112 | 318, 273 |

The 116 had the short patience for early mail. The choice, 18 and 3, lies between the last two rows. Whole steps in place of a fifth power
applied 240,000 a second on the quick machine's `chains.toml`, against 290,000.

## Oldest first, or fair by agent?

Strictly oldest first would let one agent with a timer set for 1970, or any flooder, starve its host. In one queue, a punctual agent waits for a whole round of
flooders. So timers that are due again at once wait apart, and get half of the room.

| `uneven.toml`, other agents' p99 | One queue | Two |
|---|---|---|
| Design B | 505 | 121 |
| Design C | 1,384 | 423 |

A punctual timer is sometimes due again at once by chance, so it goes first among the repeaters the first time. A third queue for those
cost punctual timers more at a flood's start: in the simulator they waited 4.4 s.

A depot with room is not slowed to match one that has none. That would even out the waits, but pressure would reach those who did not cause it.

## Outside senders

Each client could have 4,096 writes under way at each depot, in one queue for all its senders. On `experiments/overload/ingest.toml`, senders who
sent little had a p99 of 9,290, and agents' mail one of 2,982. With a load window, and senders in turn, those were 1,446 and 358.

That run was on a machine about a fifth slower, and applied 38,000 a second against 52,000. A busy client reads its answers late, so the least window was raised from 256 calls to 512.

## Not solved

- A cascade of mail has no timers to hold. Its hosts had 5 MiB of turns unapplied, and other agents waited behind them for up to 1.7 s.
- A turn of many MiB is one log entry, and small mail waits for all of it. The log would have to take it in pieces.
- Mail that is unanswered when its sender hops is sent again from the new depot. It counts in `messages_duplicate`, not in `messages_resent`: 1% of messages
  in a burst of `overload.toml`, and 11% when 71% of its hops changed depot.
