# Where the grid's time goes

## The question that needs many machines

In [its first run](grid-0.7.0.md) the grid's calm p99.9 was 858 ms, over a floor of 187. That run could not say in which stage the slowest messages wait, or what their machines were doing.
A twentieth of the grid holds every bound, and one machine carries a sixth of its rate, so only the whole grid on 301 machines has this tail.

## Method

`grid.toml` ran whole: 20,000 hosts in 100 processes, 2,000,000 agents and 1,000,000 messages a second, on 200 servers. Each machine was a shared virtual one of 4 cores, whose traffic passes a tunnel on those cores.
The bench [times the stages](../docs/internals/bench.md) of one message in 32. `experiments/fleet/sample` reads each thread's time from the kernel every 5 s.

The limit on latency is the network's floor: four bare round trips, drawn from pings between the servers' machines during the same window. It counts no work and no disk.
The limit on CPU is the roofline of 34 µs a message, which adds today's logic to the least sockets, TLS and syncs that such traffic needs.

## The first table

On `2733684c`, once. All five checks held, at 1,001,217 messages a second. These machines were much noisier than those of the first run: a quarter had over 0.8 of a core withheld, and the worst 2.5.

| The calm minute, ms | Typical (p40 to p60) | Slowest 1% | Slowest 0.1% |
|---|---|---|---|
| **The limit**, at p50, p99 and p99.9 | 32 | 168 | 295 |
| **Measured**, at the same | 98 | 4,952 | 23,511 |
| Mean wait of the sender to run, with any hop | 1 | 7,133 | 24,642 |
| Its turn commits | 34 | 212 | 152 |
| Delivery, with any hop of the receiver | 38 | 5,597 | 5,227 |
| The receiver's turn commits | 25 | 347 | 104 |

| Phase, s | Bound | Half done | 99% | The last |
|---|---|---|---|---|
| Agents answer after their leader is killed | 1 | 0.9 | 1.0 | 4.8 |
| Agents leave 1,000 drained hosts | 5 | 2.4 | 13.7 | 14.6 |
| Agents answer after a region's blackout | 10 | 28.7 | 35.3 | 42.4 |

This run did not record the 90% mark of those phases.

| In the calm minute | A leader's machine (146) | A hosts' machine (100) |
|---|---|---|
| Cores computing, outside the kernel | 0.98 | 0.60 |
| Cores in the kernel, mostly sending | 1.25 | 0.96 |
| Cores withheld by the hypervisor | 0.42 | 0.64 |
| Cores idle | 1.35 | 1.80 |
| Of the busy cores, the tunnel's and other threads that are not Hopmail's | 1.25 | 0.94 |
| Its busiest thread computes | 36% | 25% |
| That thread is in the kernel | 10% | 12% |
| That thread waits for a core | 21% | 14% |
| That thread waits for frames, or its core is withheld | 33% | 49% |
| The disk has work | 28% | 0% |
| TCP segments a second | 26,200 | 17,400 |

Servers took 160 µs a message, which is 4.7 times the roofline, and the tunnel about 200 more.

| Where messages of over 250 ms lost most of their time | Leaders in calm | Their share | Leaders in the blackout | Their share |
|---|---|---|---|---|
| A slower machine: over a core withheld | 13 | 51% | 11 | 21% |
| More work: two depots on one server | 4 | 18% | 19 | 40% |
| Half a core to one withheld | 17 | 8% | 16 | 14% |
| A leader of under 8 s | 3 | 4% | 5 | 3% |
| A fit machine, waiting for others | 99 | 17% | 69 | 20% |

## What followed from it

- **The tail is a few full leaders.** Their threads ran 45% of the time and waited for a core 43%, and their hosts' timers waited for up to 90 s. Meanwhile 25 idle servers were fit.
  So [placement](placement.md) must see withheld time, and never leave two depots on a server.
- **Leaders are full of packets,** and not of messages. So a full leader now [stretches its gaps](stretched-gaps.md), and the mesh needs fewer links.
- **The typical message waits for gaps.** Of its 98 ms, 32 are the network's, and about 45 the cadence's.

## The questions of the second run

1. Does the tail end, now that placement sees withheld time, full leaders stretch their gaps, and depots keep address books?
2. Do [relays](relays.md) pay? They need 64 servers, and their gain is in packets, which cost little on one machine.

Sets of machines differ more than any change does. So the load goes on for 140 s after the file's end, and `experiments/fleet/switches.patch` changes one setting every 20 s.
