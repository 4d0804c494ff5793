# The pace of a drain

## The problem

In `storm.toml`, `locate`'s p99 may at most double during a drain, which must end within 5 s. With `--district-size 1` on one machine
it rose 1.9 to 2.1 times on a quiet day, and more on a busy one. That layout keeps the machine about 75% busy before the drain, which
then triples the hops. The servers' young collections come twice as often and take 12 ms instead of 8, and a lookup passes two or
three servers.

## Options

| Option | Result |
|---|---|
| Half the messages (`--rate-scale 0.5`) | 2.3 and 2.8 times. The servers took 18 cores as before: the cost is in packets and wake-ups, and hops are not scaled |
| Leaders paced at 2 and at 3 ms | 1.8 and 2.6 times, but only from a p99 of 26 ms, and no CPU saved |
| The home answers by itself | Not built. `locate` promises an answer that a quorum has just confirmed |
| Always a slower drain | Not built. It would cost time where cores are idle |
| **4.3 s instead of 3 while the machine is over 70% busy** | Below |

A slower drain leaves little room before 5 s, so two other things changed. The pace follows the clock, where it had counted ticks,
which come late on a busy thread: 3 s had become 3.5 to 4.4. And agents over 4 MiB go first, since each needs up to a second.

It ran alternately with `f0731a4`, three times each with seed 52, at a quarter of the rate, on a 32-core machine of an older generation.
That machine was 81% busy. All five checks held.

| | Before | After (`0c44277`) |
|---|---|---|
| `locate`'s p99 in the drain, times | 2.33 / 6.25 / 2.71 | 2.14 / 2.45 / 1.66 |
| The same, ms | 41 / 91 / 44 | 34 / 45 / 25 |
| The drain, ms | 3,623 / 6,361 / 3,564 | 4,305 / 4,164 / 4,309 |

It is better, and it still misses on that machine in two runs of three. Three shortened runs at full rate, on a machine that was
overloaded before the drain, say little: `locate`'s p99 went from 135 to 1,002 ms, from 106 to 143 and from 609 to 191. Their drains took
4.9, 4.3 and 4.5 s.

## What is left

Among 25 depots, each with links of its own, almost every message is a packet. A profile put a third of the servers' time into sockets,
TLS and wake-ups. [Shared links](shared-links.md) came of that.

## Wrong guesses

That timers were cutting the leaders' pace short, and that this was why a slower pace saved nothing. Ignoring them changed nothing, until links were shared.
