# A full leader stretches its gaps

## The problem

On [noisy machines](where-time-goes.md) the grid's slowest messages waited 20 s for their senders' timers, at leaders whose threads were never idle. A leader's only answer to overload was to hold timers back.
But with [a cadence](cadence.md), its packets cost the same however few messages they carry, and they are most of its work. So a leader that was a little too slow had to shed a large part of its messages.

## The options

The simulator had no cost for a packet, so it could not show this. It now has one. A quarter of one of the grid's districts ran with the grid's costs, and its members were then slowed.
The figures are the longest wait in ms, from the fifth second on. Each is one deterministic run.

| Gaps stretch up to threefold | 1.6 times slower | 2 times | 2.5 times | 3 times |
|---|---|---|---|---|
| Never | 418 | 3,934 | 7,895 | 10,571 |
| Once hosts have held timers for a second | 418 | 828 | 9,050 | 9,502 |
| While the thread is over 90% busy | 155 | 196 | 6,682 | 10,093 |
| While it is over 80% busy | 148 | 196 | 6,682 | 10,093 |

Gaps that were always threefold took a fit leader from 0.83 busy to 0.60, and its median from 23 ms to 52.

The product stretches at 85%, and also while hosts hold timers, as after a handover. In `WeakLeaderTest` the longest wait falls from 3,976 ms to 433.
[A smooth rule](shrinking-gaps.md) has since replaced its fixed steps.
So a leader bears a machine about a third slower than before. Past that the messages themselves are too much, and the leader must move.

## Limits

- Gaps over 40 ms bring back TCP's bare acknowledgments, which the simulator lacks. So a threefold gap saves about half of a host's segments, and fewer of a trunk's.
- A leader with few links does not stretch. Its packets are full already.
- The stretch passes the operator's budget. The alternative is a timer that waits for seconds.

## On real processes

`substations.toml` ran on one machine of 32 cores, alternately with `c7d3a3da`. The later build is `fc4efe82`, which also has cheaper hosts and keeps spare log files, so this is not the stretch alone.
The hypervisor withheld more time from the earlier build's first two runs than from the later one's, so only the third pair is fair.

| | `c7d3a3da` | `fc4efe82` |
|---|---|---|
| Seconds withheld from the machine | 450, 232, 1 | 175, 45, 1 |
| Servers' µs a message | 87, 73, 80 | 72, 72, 72 |
| Segments a message | 1.16, 1.14, 1.59 | 1.21, 1.23, 1.31 |
| p50, ms | 1,085, 191, 53 | 88, 76, 68 |
| p99.9 | 33,260, 11,198, 172 | 362, 191, 166 |

On a quiet machine that is a tenth less CPU and half of 0.6.0's 2.6 segments, for 15 ms more at the median. The goals of 45 µs and a p99.9 of 100 ms are still missed.
[The grid](where-time-goes.md#each-setting-by-itself) has the stretch by itself.
