# The fleet before frames gathered

These single runs preceded [gathering](packets.md), on the machines and by the method of [the manual](../docs/measurements/fleet.md). The bench still gave
each machine a block of neighbouring hosts. Bold misses its bound, and times are in ms. The five checks held in every run. Before `0b88ef6`, hosts had the JVM flags that then became `warm-host`.

## Crashes, a drain and a WAN

`fleet-1000.toml` has the density, events and bounds of `fleet.toml` at a fifth of its size. Its two runs were at the same time.

| | Bound | 5,000 hosts | 1,000 hosts | 1,000 hosts, 0.2.0 |
|---|---|---|---|---|
| Commit | | `c3f212e` | `9d99375` | `0a91659` |
| Servers, host machines | | 40, 75 | 10, 20 | 10, 20 |
| Flat network: p99 | 25 | **234** | **74.6** | **54.6** |
| Flat network: p99.9 | 100 | **667** | **120** | 85.7 |
| Mail to hot agents: p99 | 50 | **523** | **111** | **84.6** |
| Recovery from a host's kill | 1,000 | 312 | 148 | 148 |
| Drain of a fifth of the hosts | 5,000 | **8,708** | 2,087 | 1,953 |
| Bystanders' p99 in the drain, times | 2 | **9.66** | 1.18 | **2.95** |
| WAN: p99 | 100 | **4,155** | **221** | **145** |
| WAN: p99.9 | 500 | **7,881** | 347 | 192 |
| Cores a host, servers included | | 0.049 | 0.073 | 0.075 |
| Bare round trip between servers: p50, p99 | | 12.7, 33.5 | 3.6, 14.1 | 3.7, 14.0 |

The 5,000 hosts carried 398,494 messages a second, and 167.7 million were checked. They started in 73 s and took 170 MiB each, servers
included. Of all hops 0.967 were completed, and of the hot agents' **0.747**, against 0.95. Recovery took 1,602 ms from a host's
blackout, 664 from a server's kill and 2,292 on the WAN. Idle, the bare round trip was 3.3 and 12.7 ms, so the tunnels of 40
servers were overloaded.

At 1,000 hosts, 12 leaders stepped down as slow when the WAN's delay began.

## Overload

| Workload | Servers | Commit | Messages a second | Repeats a message | Result |
|---|---|---|---|---|---|
| `fleet-peak-kill.toml`, 5,000 hosts | 25 | `9d77c69` | 384,344, or 96% of the peak | 0.004, and 0.025 refusals | Settled 22 s after the load. **p99 was 5,292 before the kill, and recovery took 67 s** |
| `fleet-1000.toml` | 3 | `1b44eeb` | 78,818 of 79,561 | 0.002 | Settled |

In the first, one slow server set the tail: its bare round trip was 29 and 215 ms, against 11.6 and 33.4 over all servers.

## A regional outage

| | Bound | `outage.toml`, 5,000 hosts | `outage-1000.toml` | `outage-1000.toml`, 0.2.0 |
|---|---|---|---|---|
| Commit | | `c3f212e` | `9d77c69` | `0a91659` |
| Servers | | 60 | 15 | 15 |
| The stricken region's p99 | 250 | **322** | **638** | **32,948** |
| Repairs' p99 | 250 | **5,394** | **4,227** | **43,909** |
| Recovery | 5,000 | 4,948 | 3,531 | 3,639 |
| p99 at the end | 100 | **188** | 91 | 66 |
| Bare round trip between servers: p50, p99 | | 6.6, 20.7 | 3.2, 10.6 | 2.9, 9.2 |

The 5,000 hosts carried 352,099 messages a second, and 65.8 million were checked. The machine that ran the crews' hosts was
saturated. The two runs of 1,000 hosts were at the same time.
