# The storm's tail

## The problem

One pair of runs of `storm.toml` had a p99.9 of 17.2 s, against 4.3 for 0.4.0. `chains.toml` and a leader's kill were slower too.

Every figure here is a single run, in ms, on 32-core virtual machines whose cores were sometimes taken away. Most runs were shortened.

## The cause was the disk

The workload's five servers write about 520 MB a second, and 580 in the surge. [Their one disk](disk-roof.md) allows about 440 in spells of 25 s or so. The long waits came and went with those spells, and not with
the surge. So one pair cannot rank two releases. With logs in memory the surge's p99 was 35, against 31 for 0.4.0.

Two things turned a shortfall of 15% into waits of 15 s.

- **Snapshots kept their share of the disk,** about a fifth. They yield to a log of over 85 MB a second, which a throttled one never reaches. Under 50, a log even seemed quiet, so new files would be filled with zeros first.
- **A few hosts bore the shortfall.** At one moment their timers were from 0 to 16,796 late. Their commits' least delays differed by about 10, and [a window's target](sharing-overload.md) rose by only 3 for each doubling of lateness.

## The options

To make the spells repeatable, logs were in memory behind one shared limit of 480 MB a second (`experiments/speed/shared-disk.patch`). The 20 measured seconds held the surge.

| | p99 | p99.9 | Outside senders' p99 |
|---|---|---|---|
| As it was | 10,330 | 14,393 | 127 |
| **Snapshots and zeros wait for 30 s after the log has spent half its time in writes of over 5 ms** (`disk/DiskLoad`) | 5,980 | 7,860 | 109 |
| **10 ms more for each doubling from 50 ms, unless the source does a quarter more than usual** (`flow/LoadWindow`) | 3,023 | 3,754 | 238 |
| Both, at `ea8dc68d`, on another machine | 4,387 | 6,644 | 273 |

The first and last runs were noisy, and the middle two quiet, so they flatter each change. Together the changes about halve the tail.

The second change's price is the last column: while capacity is short, everybody's commits queue for longer. The first lets the log grow to eight times the state, so a restart just then has more to replay.

`SharedDiskTest` has the same story in the simulator. Its worst host's p99 was 7,257. Slopes of 6, 10 and 16 ms gave 4,836, 4,274 and 4,772, and 10 ms only below the usual rate gave 5,500.

A source that surges keeps the gentle slope, so that commands stay quick. These pairs ran side by side on eight noisy cores each.

| Commands' or outside calls' p99; everyone's p99.9 | Before | With the steeper slope |
|---|---|---|
| `overload.toml`, only its burst | 173; 25,231 | 148; 24,084 |
| `narrow-links.toml`, likewise | 545; 13,296 | 572; 15,352 |
| `thin-line.toml` | 170; 202 | 173; 204 |

## Chains

The longer tail is the price of [the clock](clocked-loop.md) and [two beats](two-beats.md). Each row is a pair side by side, with logs in memory.

| Turned off | A second | p50; p99; p99.9 with it | Without | CPU without |
|---|---|---|---|---|
| The clock | 268,000 | 9.6; 16.8; 20.8 | 8.7; 16.4; 35.7 | 1.04 |
| The clock | 268,000 | 10.3; 17.7; 22.3 | 8.7; 16.1; 20.6 | 1.04 |
| The clock | 393,000 | 12.9; 23.5; 29.1 | 12.4; 23.1; 29.5 | 1.01 |
| The clock of a thread that reads over 40 KiB a tick, noisy | 265,000 | 19.6; 58; 77 | 19.5; 59; 83 | 0.99 |
| Two beats | 268,000 | 10.4; 19.8; 25.7 | 9.6; 17.4; 24.2 | 1.06 |
| Two beats, noisy | 393,000 | 16.2; 34.0; 43 | 15.3; 33.3; 48 | 1.03 |

0.4.0 had 8.2; 13.5; 17.4 at the lower rate, and 11.7; 20.2; 25.9 at the higher, for 13 to 16% more CPU. Neither switch helps at the higher rate, so nothing was changed.
At the lower rate, the worst seconds were those of the first snapshots, and of compiling their code.

## A leader's kill

A home tells its clients when a depot has a new leader, but they ignored that for calls under 125 ms old. After a quicker election those were asked after at 500 a second. Now all are repeated.
In `QuickElectionTest`, 3,000 calls took 253 to 1,738, and now take 54 to 120. Letting a home tell its clients again after 50 ms, and not 200, gained nothing there.

**That did not mend half of `peak-kill.toml`.** Shortened, it recovered in 1,150 before, and in 1,396 and 996 after, against 343 for 0.4.0. Its worst wait for mail was 399 to 558, against 620.
The cause is not known. One suspect is that the bench's probes now come from new clients, with no map, links or hints, where 0.4.0's used the client that was already at work.
With eight agents fewer the bench still uses that one, and one noisy run then recovered in 587.

## Wrong guesses

- That the surge or the drain set off the long waits.
- That hosts took the queue for [a slower path](slower-paths.md). None of the 25 had such an allowance at the worst moment.
- That the first `status` caused the worst seconds of `chains.toml`.
