# A server that is up but slow

## The problem

In `weak-region.toml` one server's line falls to 1 Mbit/s. It still answers, so it keeps what it leads. In 0.2.0, mail behind the line waited
39 s, and some mail between healthy regions 11 s, since a home's leader was there. But load alone must depose nobody.

## The options

The first three were rejected by reasoning, and not built.

| Signal | Why not |
|---|---|
| The leader's commit time | It rises with load as well, and no follower can say that it would do better |
| Round trips between members | They include the wait for a busy leader's thread |
| Leading from the member with the nearest majority | On a healthy WAN that takes a depot away from its hosts |
| **Round trips between supervisors, against each line's own best** | Chosen. Their threads and links carry no load |

A line that load has filled looks the same as a thin one. The difference is in what changed, so delay is excused while the server's logs take an eighth more
bytes than they did before it began, and for 10 s after they took half as much again. The first version had only the second test, and lost its leaders on a line that
the usual load had already two thirds filled.

An ordinary transfer of leadership waits until the successor has been sent everything, which on a full line is never. So the leader steps down at once, with a frame that
passes its entries. It then has the longest log and would win again, so it does not stand for 2.6 s. The first version held back only while its line measured slow, and won again up to three times running, since
the line drains as soon as it stops leading. In the simulator the group has no leader for 0.8 to 0.9 s, when the chosen successor's log proves the shorter.

## Each part by itself

`SlowServerTest`, in the simulator, with 1.6 Mbit/s of log. Both parts were removed together, for one run of the first version.

| Part | Case | With | Without |
|---|---|---|---|
| Longer rests after each relapse | A line of 2.5 Mbit/s bears a follower but not a leader, for 150 s | Term 12 | Term 56 |
| The narrow window | Pings of a follower at 0.5 Mbit/s: mean and worst | 241 and 585 ms | 341 and 456 ms |

The narrow window gains little here, because simulated links already limit what they have in flight. It is meant for real sockets, whose buffers do not.

## On real processes

One run of `weak-region.toml` with the first version, on 32 cores that other work kept 95 to 100% busy. The leaders of a home and a depot left, and came back: 4 elections.

| Bound | Limit | Measured |
|---|---|---|
| Worst wait between healthy regions | 1 s | 338 ms |
| Their slowdown | 1.5 | 1.02 |
| p99 behind the thin line | 2 s | 141 ms |
| p99 once it is mended | 40 ms | **194 ms: missed.** It was 108 to 230 ms in each of the ten seconds before the fault |

## Limits

- A server that starts on a long line takes that for its best.
- A line that turns slow just as the load rises is excused until the load has fallen again.
