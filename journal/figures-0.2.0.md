# The figures of 0.2.0

These runs describe 0.2.0 and the commits that led to it. [Performance](../docs/measurements/performance.md) and [Faults](../docs/measurements/faults.md)
have the current ones.

## Performance on one machine

Every figure has three synced replicas on one disk, mutual TLS, the load generator on the same cores, and every message
checked. Latency runs from a message's due time to the commit of the turn that handles it. [The fleet](../docs/measurements/fleet.md) and
[the second part](#fault-workloads-on-several-machines) have the figures on many machines.

Figures are of full-length runs on a 32-core AMD EPYC (family 26) virtual machine with a shared disk, and the five checks held in all.
Its speed depends on its other tenants. A plain loop on all cores took 0.21 to 0.37 s before the runs marked *quiet*, and
0.33 to 0.49 s before those marked *busy*. **When it is busy, the heaviest workloads miss their bounds.**

Runs are of commit `74d6ec5`. Those marked ‡ are of `95cbf3c`, which differs in two JVM flags; two quiet runs had only the servers' flag.
A cell with several figures gives one for each seed. Bold marks a miss, and times are in ms. Busy depots' leaders have
[cores of their own](leader-cores.md), and "Cores" counts only the time that cores were busy.

```sh
./hopmail bench workloads/steady.toml --seed 131
taskset -c 0-15 ./hopmail bench workloads/chains.toml --rate-scale 2.2
```

### Steady load

| Workload | Machine | p50 | p99 (bound 25) | p99.9 (bound 100) | Cores |
|---|---|---|---|---|---|
| `steady.toml`: 400,000 a second | Quiet | 7.3‡ / 6.6 / 6.7 / 8.3 | 17.7‡ / 15.4 / 16.4 / **54** | 26‡ / 21 / 23 / **330** | 18 to 20 |
| | Busy | 16.5 / 23.1 | **69** / **117** | **112** / **225** | 25 |
| | Busiest: the loop took 0.5 s | 89‡ / 65‡ | **826**‡ / **784**‡ | **1,288**‡ / **1,411**‡ | 25‡ |
| `sparse.toml`: 8,000 a second | Quiet | 4.6‡ | 5.8‡ | 6.7‡ | 6.2‡ |
| | Busy | 4.9 / 4.8 / 5.0 | 7.1 / 6.6 / 7.7 | 8.5 / 7.9 / 9.7 | 8.9 to 9.8 |

The quiet miss had a stall of 0.3 s with over half the cores idle. `steady.toml` writes about 950 MB a second, and such stalls
[have been traced to the virtual disk](leader-cores.md#the-stalls-were-the-disk) before. A machine of an
older generation [does not carry that load](leader-cores.md#on-a-slower-machine).

| What one host costs on `sparse.toml` | Cores, quiet‡ | Cores, busy | MiB | Mbit/s |
|---|---|---|---|---|
| With its share of the servers (bounds 0.1, 512, 2.5) | 0.061 | 0.088 to 0.096 | 142 to 155 | 1.52 |
| Its own process | 0.030 | 0.043 to 0.047 | 103 | |

### Beside the baseline and Kafka Streams

`chains.toml` on 16 cores, in three alternating rounds. The machine turned busy during the first, after the baseline's run.
[The baseline](baseline.md) is commit `a65ffca`. Kafka Streams 4.4 ran exactly once, synced on every replica, with 100 ms
commits, on similar chains among 200,000 keys, for 20 s. It moves no agents, and its maximum is a closed loop of 150,000 chains.

| | Thousands a second | p99 (bound 25) | p99.9 (bound 100) | Cores |
|---|---|---|---|---|
| Hopmail | 269 / 270 / 270 | 8.8 / 14.8 / 16.3 | 11 / 19 / 26 | 7.5 / 10.0 / 10.3 |
| Baseline | 269 / 256 / 192 | **106** / **6,754** / **14,434** | **153** / **10,019** / **20,201** | 13.6 / 15.6 / 15.7 |
| Hopmail, overloaded at `--rate-scale 2.2` | 535 / 514 / 466 | **8,225** / **9,126** / **16,826** | **12,861** / **15,876** / **23,511** | 13.6 / 13.7 / 14.0 |
| Kafka Streams, at most | 379 / 341 / 286 | 958 / 1,245 / 1,573 | 1,147 / 1,491 / 1,671 | 9.8 / 9.0 / 8.7 |

These are single runs on the quiet machine. Kafka had 300,000 chains in flight and four fetchers.

| | Thousands a second | p50 | p99 | p99.9 | Cores |
|---|---|---|---|---|---|
| Hopmail at `--rate-scale 2.2`‡ | 594 | 12.1 | 23.6 | 31 | 11.8 |
| At 2.6‡ | 703 | 13.7 | **29** | 46 | 12.0 |
| At 2.6 | 703 | 18.2 | **117** | **248** | 12.7 |
| Kafka Streams, at most | 567 | 696 | 1,278 | 1,458 | 10.6 |

Kafka has reached 643,000 on a quiet day. So Hopmail holds its bounds up to about Kafka's peak rate, with a tail at least 50 times
shorter. Its own peak is 1.1 to 1.6 times Kafka's, not twice, and takes more cores. [Near that peak](backlog.md#near-saturation-on-a-quiet-machine), runs differ widely.

![Latency against load for chains.toml](load.svg)

The plot has one run at each load, on the busy machine.

### Faults and storms

All are at the full rate. The last two columns are of the busy machine, or, where marked †, of a 32-core machine of the older family 25.

| Workload | Measure | Bound | Quiet‡ | Default layout | District size 1 |
|---|---|---|---|---|---|
| `servers.toml` | The worst recovery from a killed leader | 1,000 | 298 | 377 / 547 / 800 | 495 / 409 / 543 |
| | From a silent one | 3,000 | 1,098 | 1,295 / 1,458 / 1,346 | 1,609 / 1,448 / 1,281 |
| | From a 3 s power cut of everything, s | | 9 | 14 / 14 / 15 | 14 / 17 / 15 |
| | p99 30 s after that | 25 | 8.7 | 13.9 / 16.3 / 19.3 | 18.0 / 17.9 / 19.1 |
| `storm.toml`; quiet in both layouts | Drain of 40,000 agents | 5,000 | 3,031; 3,422 | 3,293 / 3,205 / 3,469 | 4,403 / 4,289 / 4,338 |
| | Bystanders' p99 in the drain, times | 2 | 1.36; 1.46 | 1.59 / 1.71 / 1.58 | **3.30** / **2.12** / **2.44** |
| | `locate`'s p99 in the drain, times | 2 | 1.46; 1.60 | 1.80 / 1.58 / 1.68 | **3.02** / **2.14** / **2.53** |
| | Bystanders' p99 in the surge, times | 2 | 1.07; 1.09 | 1.08 / 0.96 / 1.07 | 0.98 / 1.76 / 1.41 |
| | The surge's p99 | 100 | 18; 15 | 25 / 24 / 29 | 37 / 48 / **119** |
| `crash.toml` † | Recovery of a killed host's agents | 1,000 | | 86‡ / 88‡ / 92‡ | 96 / 95 / 97 |
| | Of a silent one's | 3,000 | | 1,697‡ / 1,683‡ / 1,676‡ | 1,701 / 1,716 / 1,688 |
| | Bystanders' p99 | 25 | | 9.2‡ / 9.0‡ / 9.3‡ | 11.8 / 11.9 / 12.2 |
| | p99 at the end | 25 | | 8.9‡ / 9.2‡ / 9.1‡ | 12.6 / 12.9 / 12.7 |
| The same with `--home-servers 3` † | Both recoveries, at worst of three | 1,000; 3,000 | | 92; 1,697 | |
| `chase.toml`; size 1 † | Hot agents' p99 | 50 | | 17.0 / 19.7 / 17.4 | 39.2 / 32.1 / 32.7 |
| | Their worst; their hops completed, at least | 1,000; 0.95 | | 47; 1 | 119; 1 |
| | Other agents' p99 | 25 | | 13.6 / 15.5 / 14.0 | 24.3 / 19.5 / 20.0 |
| | Legs: p99; most | 7; 12 | | 2; 7 | 6; 7 |
| `peak-kill.toml` | Recovery from a leader killed under `steady.toml`'s load | 1,000 | 386 | 742 / 660 / 622 | |
| | The worst wait | 2,000 | 1,209 | **11,952** / **3,326** / **7,463** | |

On the busy machine, `peak-kill.toml` has too little room left to work off the backlog that the kill leaves.

### Ten times larger

40,000 messages a second among 20,000 hopping agents, with one thing made ten times larger (`experiments/tenfold-*.toml`). One
run each, just before commit `4bfe3a9`, with other work on the machine.

| Larger | Cores | p50 | p99 |
|---|---|---|---|
| Nothing | 3.6 | 4.1 | 7.3 |
| Agents | 3.5 | 3.9 | 6.8 |
| State | 3.5 | 4.0 | 6.6 |
| Distinct senders | 3.6 | 3.9 | 11.1 |
| Ten agents' mail, against what they can handle: the other agents' latency | 7.5 | 4.3 | 10.3 |

### What limits it

Offered 756,000 messages a second, `chains.toml` commits about 740,000 on the quiet machine's 16 cores. A profile of one shortened run gives the
CPU of each message:

| Part | µs |
|---|---|
| Depots' leaders | 6.4 |
| Their two followers | 4.9 |
| Hosts, with the handlers | 3.6 |
| Links between servers' groups, and the log's writer | 1.0 |
| Servers' collectors, homes and compilers | 1.1 |
| The load generator | 0.7 |
| All | 17.7 |

About 4 µs of the depots' time is spent waiting for agents' memory. Sixteen cores with no idle time would pass 900,000 a second. A message also
writes 1.4 KB for its three replicas, and 190 messages share a sync. That is half of the 2.1 GB/s that `dd` gets from the disk.

| Limit | Consequence |
|---|---|
| A depot's leader is one thread, good for about 120,000 messages a second on `chains.toml` | Plan for a third of that, so that it can catch up. On `steady.toml`, a third of its time goes to sockets and a fifth to waiting for agents' memory |
| `steady.toml` takes 18 cores and 0.85 to 1 GB a second, for all replicas | At 2.5 times its rate it would need about 45 cores, and more than the disk can write |
| Young collections come about every 400 ms, and take 4 to 8 ms when the machine is quiet | They and snapshots set the p99 under heavy load |
| A drain is [paced](drain-pace.md), to spare other agents | 40,000 agents leave in about 3 s |
| A busy leader runs once a millisecond, and a message needs about four of those | `--tuning batchMicros` trades that against CPU and packets |
| A cold JVM needs a few seconds of load to reach full speed | A cluster that starts at full rate needs spare capacity to work off a backlog |
| A large agent reaches its host at about 350 Mbit/s | A 16 MiB agent pauses for half a second on each hop |
| A heap that grows moves into unmapped memory | Give a busy server an `-Xms` of 2 GiB and five times its state. By default its heap stops at a quarter of the memory, or 28 GiB |

The journal has [what a message costs](cost-of-a-message.md) and [where it waits](waiting-stages.md).

## Fault workloads on several machines

Thirty runs of commit `c7794b8`, at full rate: five workloads, each in the default layout and with `--district-size 1`,
each with seeds 11, 12 and 13. **The five checks held in all 30**, over 253 million messages. Eighteen runs also met every
bound of their file, and the others missed a time, in bold below. The storm and the servers were run again on later commits.

```sh
./hopmail bench workloads/chase.toml --machines LIST --cluster cluster --index N --work /data --listen-all --seed 11
```

Each run had machines of its own, of the kind in [fleet.md](../docs/measurements/fleet.md), with the default JVM flags
and tuning. A cell gives the three seeds in order. Times are in ms unless marked.

| Workload | Messages a second | Servers | Host machines | Driver | Depots: default, size 1 |
|---|---|---|---|---|---|
| `chase.toml` | 25,700 | 4 | 4 | Its own machine | 4, 48 |
| `storm.toml` | 203,000 | 10 | 5 | Its own machine | 10, 25 |
| `crash.toml` | 12,000 | 3, or 6 with `--home-servers 3` | 3 | A host machine | 3, 30 |
| `servers.toml` | 60,000 | 3 | 3 | Its own machine | 3, 30 |

### Chase

| | Bound | Default layout | District size 1 |
|---|---|---|---|
| Mail to hot agents: p99 | 50 | 40.9 / 36.6 / 40.8 | **50.8** / **51.0** / **56.2** |
| Mail to hot agents: worst | 1,000 | 68 / 67 / 59 | 107 / 242 / 410 |
| Hot agents' hops completed | 0.95 | 1.000 / 1.000 / 1.000 | 0.996 / 0.998 / 0.996 |
| Other mail: p99 | 25 | 11.7 / 12.5 / 11.8 | 20.9 / 22.9 / 22.8 |
| Legs: p99 | 7 | 2 / 2 / 2 | 6 / 6 / 6 |
| Legs: most | 12 | 7 / 7 / 7 | 7 / 7 / 9 |

| Messages by legs, all seeds | 0 | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 |
|---|---|---|---|---|---|---|---|---|---|---|
| Default layout | 45,787 | 3,285,604 | 158,076 | 5,201 | 1,443 | 565 | 226 | 33 | 0 | 0 |
| District size 1 | 30,511 | 3,487,037 | 484,957 | 141,817 | 14,271 | 263,062 | 132,987 | 3,417 | 2 | 3 |

### Storm

| | Bound | Default layout | District size 1 |
|---|---|---|---|
| Drain of 40,000 agents | 5,000 | 2,054 / 2,163 / 2,546 | 813 / 1,379 / 1,571 |
| Hops completed | 0.95 | 1.000 / 1.000 / 1.000 | 1.000 / 1.000 / 1.000 |
| Bystanders' p99 in the drain, times | 2 | **2.45** / **2.46** / 1.81 | **2.44** / **3.66** / 1.57 |
| Bystanders' p99 in the surge, times | 2 | 0.79 / 0.89 / 1.00 | 1.00 / 0.91 / 0.91 |
| The surge's p99 | 100 | 28.4 / 22.5 / 19.1 | 26.0 / 40.1 / 27.6 |
| `locate`'s p99 in the drain, times | 2 | **2.26** / **2.22** / 1.96 | **3.41** / **4.98** / **2.10** |
| `locate`'s p99 in the drain |  | 55 / 40 / 24 | 59 / 95 / 42 |

That drain was a burst of up to 40,000 extra hops in a second. No machine passed 69% of its CPU, but the p99 of a bare TCP round
trip between servers rose with the burst: from 6.6 to 30 ms in the worst run. Each drain gives only 500 to 2,300 lookups.

Commit `b5d79c8` spreads such a drain over 3 s. On other machines of the same kind, the five checks held in all six runs:

| | Bound | Default layout | District size 1 |
|---|---|---|---|
| Drain of 40,000 agents | 5,000 | 3,260 / 3,332 / 3,785 | 3,285 / 3,353 / 4,518 |
| Hops completed | 0.95 | 1.000 / 1.000 / 1.000 | 1.000 / 1.000 / 1.000 |
| Bystanders' p99 in the drain, times | 2 | 1.55 / 1.04 / **4.47** | **2.48** / **6.33** / **6.10** |
| Bystanders' p99 in the surge, times | 2 | 1.53 / 0.58 / 0.50 | 1.04 / 0.99 / 1.05 |
| The surge's p99 | 100 | 24.8 / 32.0 / 33.2 | 39.1 / **136** / 44.4 |
| `locate`'s p99 in the drain, times | 2 | 1.76 / 1.76 / **3.37** | 1.26 / 1.45 / 1.93 |
| `locate`'s p99 in the drain |  | 31 / 61 / 52 | 23 / 28 / 38 |

Lookups now miss in one run of six, where they missed in five. Bystanders still miss in four, and by more. With district
size 1, single seconds had a p99 of 0.1 to 0.7 s, in the drain and outside it. The cause was not found.

### Crash

| | Bound | Default layout | District size 1 |
|---|---|---|---|
| Recovery from a kill | 1,000 | 95 / 90 / 84 | 97 / 106 / 122 |
| Bystanders' p99 during the kills | 25 | 10.7 / 9.7 / 9.4 | 14.7 / 16.4 / 15.8 |
| Recovery from a blackout or pause | 3,000 | 1,623 / 1,570 / 1,572 | 1,732 / 1,711 / 1,704 |
| p99 at the end | 25 | 10.0 / 9.3 / 9.2 | 14.5 / 16.5 / 16.1 |

With `--home-servers 3`:

| | Bound | Default layout | District size 1 |
|---|---|---|---|
| Recovery from a kill | 1,000 | 77 / 84 / 96 | 119 / 100 / 107 |
| Bystanders' p99 during the kills | 25 | 9.1 / 9.4 / 10.0 | 20.0 / 17.1 / 16.3 |
| Recovery from a blackout or pause | 3,000 | 1,575 / 1,566 / 1,590 | 1,739 / 1,743 / 1,705 |
| p99 at the end | 25 | 9.1 / 8.9 / 9.8 | 18.7 / 17.1 / 16.9 |

### Servers

These runs are of commit `0dbe900`, with seeds 21, 22 and 23, on six server machines: 6 depots by default, and 30 with district
size 1. The five checks held in all six. They came before [changes](failover.md) that shorten the recovery from a kill.

| | Bound | Default layout | District size 1 |
|---|---|---|---|
| Recovery from a leader's kill | 1,000 | 306 / 240 / 337 | **1,044** / **1,853** / **2,818** |
| Recovery from a leader's pause or blackout | 3,000 | 1,261 / 1,499 / 1,198 | 1,634 / 1,591 / 2,669 |
| p99 at the end | 25 | **26.1** / **25.4** / 22.0 | **32.3** / **35.1** / **30.1** |
| Recovery from 4 s without a majority, s |  | 7.5 / 7.2 / 6.5 | 9.7 / 10.7 / 10.0 |
| Recovery from a 3 s blackout of everything, s |  | 9.2 / 9.0 / 7.6 | 14.8 / 12.0 / 10.6 |

Three servers leave too little room at this load. On them, commit `c7794b8` took 3.5 to 3.8 s to recover from a kill with district size
1, and up to 8.7 s from a pause. In the default layout, one pause took 3.1 s, which is not explained.
