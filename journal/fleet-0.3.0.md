# The fleet at `d06e631`

`workloads/fleet.toml` is 5,000 host processes, 200,000 agents and 400,000 messages a second, with crashes, hot agents, a
1,000-host drain and a WAN. The five checks held in every run below, and every run settled. **The bounds on p99 were missed, except for nearly all those of
the outages.** On these machines the bare round trip alone has a p99 above 25 ms under load.

[faults.md](../docs/measurements/faults.md) has the smaller fault workloads. The journal has [the runs of 0.2.0](fleet-0.2.0.md), [later ones](fleet-before-gathering.md)
and [where the packets go](packets.md). The reconnection of all hosts has not run on this version.

## Method and hardware

Each figure is from one run of commit `d06e631`, with default settings and no machine left out. Bold misses its bound, and times are in ms.

The machines were shared KVM guests with 8 cores and 32 GiB, whose speed can differ by a factor of two. The hypervisor withheld 0.3
cores from each on average, and up to 3.8 for seconds. Their traffic passes two user-space threads, the busier of which took 0.8 cores on a server. Each host machine ran 67 hosts.

The bare round trip is from `experiments/fleet/round-trip.c`, between all servers' machines during the same run. Before the load, its p50 was 2.5 to 3.1 ms. A message
crosses the network eight times. The bench adds the WAN's delay on top.

```sh
./hopmail bench FILE --machines LIST --prepare cluster
./hopmail bench FILE --machines LIST --cluster cluster --index N --work /data --listen-all
```

[bench.md](../docs/internals/bench.md#several-machines) has the machine list and the checks.

## Crashes, a drain and a WAN

`fleet.toml` on 40 servers carried 399,480 messages a second, and 167.8 million were checked. Its processes started in 54 s.

| | Bound | Measured |
|---|---|---|
| Flat network: p50 | | 57 |
| Flat network: p99, p99.9 | 25, 100 | **149**, **247** |
| Mail to hot agents: p99 | 50 | **278** |
| Hops completed: all, hot agents' | 0.95 | 0.990, **0.926** |
| Recovery from a host's kill | 1,000 | 236 |
| Recovery from a host's blackout | 3,000 | 1,583 |
| Recovery from a server's kill | | 529 |
| Drain of 1,000 hosts | 5,000 | 4,706 |
| Bystanders' p99 in the drain, times | 2 | 1.66 |
| WAN: p99, p99.9 | 100, 500 | **227**, 484 |
| WAN: recovery | 5,000 | 1,814 |
| Cores and MiB a host, servers included | | 0.048, 125 |
| Bare round trip: p50, p99 | | 6.0, 29.5 |

The slowest server's bare p50 was 14.2. One leader left a slow server during the drain, and none when the WAN's delay began.

## Too few servers

`fleet-peak-kill.toml` has the same load on a flat network, and kills a leader's server. On 25 servers it carried 399,807 messages a second, of 399,841 due.

| | Bound | Measured |
|---|---|---|
| Before the kill: p99, p99.9 | 25, 100 | **245**, **346** |
| Hops completed | 0.95 | 0.974 |
| Recovery | 1,000 | 705 |
| Longest wait from the kill on | 2,000 | **3,549** |
| p99 of the last 20 s | 25 | **242** |
| Bare round trip: p50, p99 | | 7.6, 36.0 |

Waits of up to 3.8 s came before the kill too.

`fleet-1000.toml` on 3 servers is an overload, with a bare round trip of 15.6 and 312 ms. It carried 79,317 messages a second of 79,724, with 0.003 repeats for each, and settled 3.2 s after the
load. While a killed server was away, the other two carried 54,000 a second. Recovery took 28 s, **p99 was 21.7 s**, and **the drain did not finish** in the 10 s before the workload undid it.

## A regional outage

A region loses power, its servers included, and 4,000 crews converge on 40 substations beside it.

| | Bound | `outage-1000.toml` | `outage.toml` |
|---|---|---|---|
| Hosts, servers | | 1,000, 15 | 5,000, 60 |
| Messages a second | | 92,804 | 352,041 |
| The stricken region's p99 | 250 | 106 | 113 |
| Repairs' p99 | 250 | 126 | 116 |
| Quiet regions' p99, times | 2 | 1.01 | 0.72 |
| Recovery | 5,000 | 3,281 | 3,820 |
| At the end: p99, p99.9 | 100, 500 | 62, 75 | **107**, 144 |
| At the end: hops completed | 0.95 | 1 | 1 |
| Bare round trip at the end: p50, p99 | | 2.5, 10.1 | 3.6, 20.0 |

## An hour's soak

`./hopmail bench workloads/soak.toml` ran on one such machine: 12 hosts, 3 servers, 6,000 agents and 8,000 messages a second, with 36 kills of hosts
and 3 of servers. All checks and bounds held over 29 million messages. The slowest recovery took 201 ms, and p99 was 15.9 ms, where 0.2.0 had 6.2 on another day's machine.

Memory and disk were sampled every 30 s, and the live heap by a class histogram every 5 minutes, which forces a collection. A size is the highest sample.

| | Minutes 0 to 10 | 20 to 30 | 50 to 60 | Levels off? |
|---|---|---|---|---|
| A host's resident memory, MiB | 153 | 154 | 150 | Yes |
| A server's resident memory, MiB | 1,079 | 1,131 | 1,181 | Not shown: it rose by a tenth |
| A server's live heap, MiB | 79 | 89 | 94 | Not yet. Outside lanes remember 305,000 messages, and each may hold 256 |
| The three data folders, MiB | 906 | 946 | 1,019 | Not shown: they rose in steps of 30 to 60 |
| Written to their disk, MB/s | 29 | 28 | 30 | Yes |
| Median of each second's p99, ms | 13.5 | 13.9 | 10.5 | Yes |

## Sizing

At 40 agents and 80 messages a second, a host takes 0.033 to 0.037 cores and 113 MiB. A server's limit is its packets: 3.5 for each message on 40 servers, and 2.4 on 25.

| Hosts for each server | Messages a second | Its cores | Its leader's thread | p50, p99 | Losing a server |
|---|---|---|---|---|---|
| 125, on 40 servers | 10,000 | 1.4 | 61% busy | 57, 149 | Recovered in 0.5 s |
| 200, on 25 | 16,000 | 1.5 | 75% | 79, 245 | Recovered in 0.7 s |
| 333, on 3 | 27,000 | 2.5 | Three leaders | 114, 424 | Fell behind for 28 s |

The last row's latencies, and each p50, are medians over the seconds before the kill.

- Plan on at most 200 hosts for each server. To ride out the loss of a region, 67 and 83 were enough.
- Give servers 8 cores: a cold one needs them to compile while it serves.
- Measure the bare round trip under load. On a flat network, a message's p99 was five to seven times the probe's. Add servers until that is near its idle value.

Nothing above 5,000 hosts has run on real machines. Each pair of servers has a link, so a server's packets to the others grow with their number, until nearly every message has its own. The
[simulator](../docs/internals/testing.md#a-large-fleet) has run 50,000 hosts in 401 groups.
