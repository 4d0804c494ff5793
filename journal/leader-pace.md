# A leader's pace

## The problem

Without overload, p99 had become worse than 0.2.0's: 9.5 ms against 8.5 on `sparse.toml`, and 30 against 21 on `chains.toml`. The suspects were
a pace that lengthened with uncommitted entries, bundles for the spare follower, and the exchange's thread. None had been timed alone.

Other work shared the machine, so separate runs could not be compared. Instead one cluster changed its setting every 2.5 s, by the wall clock. Each figure is the median
of the 5 to 10 whole seconds that a setting had, in ms. **One second's p99 varied by a factor of two or more, so trust the medians of p50.** "Sparse" is 1,600
messages a second for each of three depots, as in `sparse.toml`. "Chains" is `chains.toml` with 40,000 agents at 84,000 a second.

## The suspects

| | Sparse: p50, p99 | Servers' cores | Chains: p50, p99 | Servers' cores |
|---|---|---|---|---|
| As it was | 5.2, 9.9 | 2.6 | 12.2, 28 | 3.5 |
| A fixed pace of 1 ms | 5.4, 9.4 | 2.6 | 11.2, 26 | 3.4 |
| No spare follower | 5.1, 8.7 | 2.7 | 10.7, 28 | 3.5 |
| Both | 5.3, 9.4 | 2.6 | 10.9, 25 | 3.4 |
| And an unpaced exchange | 4.9, 8.4 | 2.6 | 9.2, 21 | 3.3 |
| And unpaced leaders | 3.3, 7.1 | 3.5 | | |

Each suspect cost a millisecond at most. The pace itself cost more, and 0.2.0 has it too. Timers in the code showed why, on chains at 98,000 a second:

| Wait, ms | p50 | p99 |
|---|---|---|
| A sync | 0.3 to 0.4 | 3 to 10 |
| A leader's round | 1.1 | 3 to 5 |
| From a batch's cut until it is applied | 1.7 to 2.1 | 7 to 60 |
| Mail, for the exchange's thread | 0.05 | 0.9 to 1.7 |
| Mail, for its leader's next round | 0.7 to 0.8 | 2.7 to 3.6 |

A commit takes two rounds, and a message about six. So a pace that lengthened to 3 ms when the disk hesitated was paid six times over. Homes were not
timed apart from the exchange, since mail hardly waits for that thread. The long tails began in the disk, which other programs shared.

## The choice

Cutting batches and reading links are paced apart (`group/BatchPace`).

- Batches are 1 ms apart, and up to 3 ms while many wait to commit. A message meets that twice.
- Reads are spaced by the rate of records, up to 1 ms at 24,000 a second. A quiet leader had saved next to no packets by sleeping.
- The spare follower gets everything at once when commits have paused for 1.5 ms.

| A second run | Sparse: p50, p99 | Servers' cores | Chains: p50, p99 | Servers' cores |
|---|---|---|---|---|
| As it was | 5.1, 10.3 | 2.1 | 9.1, 19.4 | 3.2 |
| **The choice** | 3.8, 7.8 | 2.6 | 8.4, 18.8 | 3.2 |
| With an unpaced exchange | 3.9, 8.6 | 2.6 | 9.0, 20.1 | 3.4 |
| That, with a spare follower that ignores pauses | 4.2, 9.2 | 2.7 | 9.8, 22.9 | 3.2 |
| That, with no spare follower | 3.7, 9.2 | 2.8 | 9.1, 20.4 | 3.5 |
| That, with the pauses, and batches 0.5 ms apart | 3.1, 8.9 | 2.8 | | |

The price is a quarter more CPU on lightly loaded servers. The unpaced exchange's gain did not repeat, so it keeps its pace. Batches 0.5 ms apart would
sync more often, and `--tuning batchMicros=500` gives them.

Beside 0.2.0, with other changes to hosts and depots, in alternating runs of 14 to 16 s. Each row is a pair, and each figure a median second's.

| p50, p99; servers' and hosts' cores | Load average | 0.2.0 | Now |
|---|---|---|---|
| Sparse | 34, then 92 | 10.3, 16.8; 2.2, 1.9 | 4.7, 13.4; 2.4, 1.1 |
| Sparse | 108, then 83 | 12.5, 23.2; 2.0, 1.6 | 4.5, 11.4; 2.8, 1.1 |
| 12 hosts at 80 messages a second | 34, then 30 | 4.7, 8.2; 1.6, 0.6 | 2.8, 5.8; 1.9, 0.4 |
| Chains | 75, then 64 | 17.2, 47.9; 3.6, 1.2 | 8.8, 16.9; 3.1, 0.9 |

Over its whole run, the first pair's p99 was 18 for 0.2.0 and 48 for the new code. On a busy machine 0.2.0 stretches its pace, which saves it CPU and flatters the new latencies.

## Disk bytes at a light load

A sync writes at least 4 KiB, and here it holds about a quarter of that. So the bytes follow the number of syncs, not of messages.

| Sparse, MB a second, one run each | Log | Snapshots | Zeros for new files |
|---|---|---|---|
| 0.2.0, which stretched its pace on the busy machine | 14.7 | 2.8 | 0 |
| `bd02d13` | 17.6 | Under 0.5 | 7.7 |
| The choice | 20.6 | 3.0 | 0 |

Zeros are written only until a server's first files are used again, so a short run may or may not count them. A log above 50 MB a second gets none, and its padding is
about 2 KiB a sync, so by arithmetic neither explains `steady.toml`'s bytes. Blocks of 512 B were not built, since a torn write could then harm an earlier one.

## What failed

| Idea | Result |
|---|---|
| Sending the next entry before applying the last, to commit in one round (`experiments/speed/send-before-applying.patch`) | p50 of 24 against 19, 44 against 34, 12.5 against 12.8 and 25 against 26. The cores were never free, which it needs, so a quiet machine may disagree |
| A pace of 1.5 or 2 ms under heavy load | On an eighth of `steady.toml`, 6% less CPU on servers, for a p50 of 9.0 and 11.1 against 8.3 |
