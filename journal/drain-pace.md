# The pace of a rescue or a drain

## The problem

A depot moved 128 agents a tick off dead hosts, so 25,000 needed 2 s at best, and over 5 s on real servers. While half a district was up
they all stayed in it, and none ever went back. A drain took 3 s, or 4.3 s on a busy machine, whatever its receivers could take.

## A window that follows the receivers

A move ends when the agent has run on its new host in the district, or when another depot has committed it. The moves under way have a
window, which follows their mean delay. These are single runs of `EvacuationTest`, in the finite simulator with six hosts.

| | Fixed pace | Window |
|---|---|---|
| 25,000 agents' host killed, quick processors: ms until all have run | 2,000 | 580 |
| The most that one host got | 25,000 | 15,300 |
| 3,000 agents' host killed, slow processors: ms | 840 | 680 |
| The most that one host got | 3,000 | 691 |
| Others' p99 meanwhile, from 11 ms | 169 | 125 |
| The same host drained: ms | 3,300 | 1,120 |
| Others' p99 over 3 s, from 11 ms | 12 | 16 |

A host is filled to its district's mean before the fleet helps, and in the first case the neighbour began empty.

**The bound of 2 s has not been shown on real processes.** The only runs were on 12 cores that other work kept full, at a load average of 90 to 140,
where a message's p50 was about 20 ms. They had 25,000 agents on the killed host and 10,000 elsewhere. Recovery took 7.1 s with 0.2.0, 10.2 s with the first
window and 6.2 s with the present one. The five checks held. `workloads/host-kill.toml` is the whole test, for a quiet machine. Those cores could not carry
its load, and with the first window it took 23.6 s there.

`storm.toml` has not run with the window. A quicker drain presses harder on lookups, so its bound on them may suffer.

## How near the test is to its limit

`EvacuationTest.aRescueSpreadsThemEvenlyAndStillCarriesMail` allows others' mail a p99 of 200 ms. With the host killed at eight different moments, 0.3.0 gave 133 to 184 ms, and `ecbe2cbf` gave 163 to 199.6.
Their means were 163 and 170. That hides no stall. In both, the slowest message of each 100 ms climbs from about 70 ms to about 220 as the window opens, and is back at 12 once the rescue ends, after 0.7 s.
That is the queue which a rescue is [allowed](takeover.md#a-rescues-window): twice the delay at its start, and 100 ms. The p99 is only the 30th slowest of 3,000 messages, so any change in the order of events can move it by 40 ms.

## What failed

- With no bound from the parcels' credit, the window outgrew what other depots granted, and the neighbour got 21,747.
- The first window allowed a fixed 25 ms over the least delay seen. On starved cores ordinary delay was more than that. It now allows a multiple of the
  delay at the start.

## What it does not see

Another depot acknowledges a parcel before its host has loaded the agent. A slow host in another district therefore slows nothing, unless its depot falls behind.

## Going back

Agents return to the hosts that they chose, which restores the load as it was and needs no knowledge of other depots' loads. Only a depot with 32 or
more sends any, since each move is an arrival that the agent must handle. The rule is checked again when the move commits.

## Earlier: a drain by the clock

In `storm.toml`, `locate`'s p99 may at most double during a drain, which must end within 5 s. With `--district-size 1` on one machine
it rose 1.9 to 2.1 times on a quiet day, and more on a busy one. That layout keeps the machine about 75% busy before the drain, which
then triples the hops. The servers' young collections come twice as often and take 12 ms instead of 8, and a lookup passes two or
three servers.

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

### What was left

Among 25 depots, each with links of its own, almost every message is a packet. A profile put a third of the servers' time into sockets,
TLS and wake-ups. [Shared links](shared-links.md) came of that.

### Wrong guesses

That timers were cutting the leaders' pace short, and that this was why a slower pace saved nothing. Ignoring them changed nothing, until links were shared.
