# Sharing an overload

[Flow control](flow-control.md) ended collapse, but left two complaints. Goodput under overload was 52 to 88% of "the peak", and just past
the peak some messages waited 9 s while others did not wait at all.

Runs here are single, on virtual machines of 8 cores that held a whole cluster. One machine's speed varied by about 15% between runs, and
two machines' by twice, so only figures in one row compare. Times are in ms.

## Why goodput seemed to fall

| Cause | How it showed | Change |
|---|---|---|
| The bench's peak was the best five seconds | Those fall in the drain, when agents send 16 messages a turn and have stopped hopping. A machine that sustained 118,000 a second of `steady.toml` had a "peak" of 241,000 under overload | `scripts/overload` finds the sustained rate |
| The bench chose depots by the offered rate | At 272,000 a second `overload.toml`'s mix got smaller districts, and 71% of its hops moved a mailbox, against 15% | At most three depots for each 8 cores |
| The compilers | They took 1 to 4 of 8 cores in the first half minute of load, on a build without [the limits on inlining](compilers.md), and goodput rose steadily through each short overload | The script warms up for 30 s |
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

With 512, `d06e631` ran on three machines, each time just before design A on the somewhat older `a4fd91e`. The second row is the price.

| `ingest.toml` | A | C |
|---|---|---|
| p99 of senders who send little | 6,881, 13,525, 7,262 | 2,220, 2,537, 1,546 |
| Thousands a second while overloaded | 60, 44, 58 | 36, 30, 53 |
| Seconds until the backlog was gone | 34, 42, 34 | 36, 47, 33 |
| Agents' p99 | 2,896, 3,379, 2,093 | 339, 1,084, 580 |

In the same way `uneven.toml` applied 104, 55 and 93 thousand a second with A, and 144, 54 and 108 with C. Other agents' p99 was 536, 1,483 and 666 with A,
and 154, 1,487 and 646 with C. So the gain for punctual timers did not show on the two slower machines.

## Not solved

- The first 8 s of ten times the peak apply only 41 to 77% of it on `steady.toml`. The cause was not isolated.
- A third machine's search for `overload.toml`'s peak gave no result. Its speed fell to a third for some minutes.
- A cascade of mail has no timers to hold. Its hosts had 5 MiB of turns unapplied, and other agents waited behind them for up to 1.7 s.
- A turn of many MiB is one log entry, and small mail waits for all of it. The log would have to take it in pieces.
- Mail that is unanswered when its sender hops is sent again from the new depot. It counts in `messages_duplicate`, not in `messages_resent`: 1% of messages
  in a burst of `overload.toml`, and 11% when 71% of its hops changed depot.

## The figures before

Here "the peak" is the best five seconds, and the machine had 32 cores. These runs are of commit `21b9211`, and the five checks held in all. Four workloads at a time shared the machine and its disk, each on 8
cores (`depot-outage.toml` on 16). 0.2.0 ran once, in the same way.

```sh
taskset -c 0-7 scripts/measure workloads/overload.toml     # likewise hot-receiver, narrow-links and weak-region
taskset -c 0-7 scripts/measure --warmup 5 --duration 15 workloads/chains.toml --rate-scale 3 --district-size 2
taskset -c 16-31 scripts/measure workloads/depot-outage.toml --servers 7 --home-servers 3
```

| Workload | Measure | Bound | Then | 0.2.0 |
|---|---|---|---|---|
| `overload.toml` | Commands' p99 | 250 | 194 (177–206) | **515** |
| | Commands' worst | 2,000 | 534 (335–536) | 1,335 |
| | p99 a minute after the burst | 25 | 21 (17–**73**) | **39** |
| | Goodput while overloaded, % of the peak | 90 | **88** (88–96) | |
| | While draining | 80 | 89 (88–90) | |
| `chains.toml` at three times its rate | Thousands applied a second | | 249 (237–252) | 214 |
| | Goodput while overloaded, % of the peak | 90 | 91 (**89**–92) | |
| | While draining | 80 | 97 (94–106) | |
| `narrow-links.toml` | Commands' p99 | 500 | 260 (260–266) | **81,592** |
| | p99 after the burst | 60 | 25 (20–41) | **22,708** |
| `hot-receiver.toml` | Other agents' p99, times | 1.5 | **1.51** (1.01–1.84) | **1.64** |
| `depot-outage.toml` | p99 in healthy districts | 50 | 32 (26–49.7) | **70,189** |
| | p99 at the end | 50 | 9.0 (8.8–9.1) | 9.1 |
| `weak-region.toml` | Worst wait in other regions | 1,000 | 79 (74–87) | **19,055** |
| | Their p99, times | 1.5 | 0.76 (0.60–0.99) | 1.43 |
| | The weak region's p99 | 2,000 | 47 (45–52) | **39,092** |
| | p99 at the end | 40 | 28 (28–37) | 17 |

No run had over 0.007 repeats and refusals for each message, where 0.2.0 had up to 14. Without a fault there was no election, no host
declared down and no link cut. The hot receiver, whose handler takes 1 ms, applied 890 messages a second until its backlog was gone.

**`steady.toml` loses goodput under overload.** In one run of `43002ba` at its full rate on all 32 cores, goodput was **52%** of
its best five seconds while overloaded, and 91% while draining. It had no repeats and no election, and settled. Runs of earlier commits drained at only 39 to 56%. The cause is not known.
