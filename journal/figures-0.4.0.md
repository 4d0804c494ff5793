# The figures of 0.3.0 and 0.4.0

These were the manual's figures until [those of 0.5.0](figures-0.5.0.md) replaced them. "Current" is the commit that each part names.

## Performance on one machine

On 16 cores Hopmail carries 400,000 small messages a second at a p99 of 22 ms, and peaks near 640,000.
**The 32 cores and one disk measured here do not carry the whole fleet's `steady.toml`.** [Faults](#overload-and-faults) has overload and failures, and
[The fleet](../docs/measurements/fleet.md) has many machines.

### Method

The machine is a 32-core AMD EPYC (family 25) virtual machine with one disk and other tenants. Runs have default settings, three
synced replicas, mutual TLS, and the load generator on the same cores. Every message was checked, and the five checks held in each of Hopmail's runs.

The versions ran alternately, three times each. "Current" is commit `05d320d`, or `78a1798` for `steady.toml`. A cell has the median and range, and bold marks a missed bound. Latency runs
from a message's due time to the commit of its turn. CPU and allocation are of servers and hosts, and disk bytes of all replicas.
The runs are shorter than the workload files say, so a stall of one second moves a p99 a long way.

```sh
taskset -c 0-15 scripts/measure --warmup 14 --duration 12 workloads/chains.toml     # and --rate-scale 1.5 or 2.4
scripts/measure --warmup 18 --duration 15 workloads/steady.toml
scripts/measure --warmup 25 --duration 15 workloads/sparse.toml
```

### Heavy load

| Offered a second | Version | Applied, thousands | p99, ms (bound 25) | p99.9, ms (bound 100) | CPU a message, µs | Disk, bytes | Allocated, KB |
|---|---|---|---|---|---|---|---|
| `chains.toml`, 270,000, on 16 cores | Current | 269 | 14.8 (13.6–15.7) | 18 (17–28) | 32.2 (29.1–32.3) | 1,284 (1,274–1,285) | 1.8 (1.7–1.8) |
| | 0.2.0 | 268 | **39** (32–42) | 60 (51–81) | 41.2 (39.3–42.6) | 1,458 (1,454–1,462) | 11.0 |
| | [Baseline](baseline.md), for 10 s | 238 (229–249) | **2,793** (2,415–2,830) | **4,895** (4,293–4,899) | 63 (61–66) | | |
| The same, 405,000 | Current | 404 | 22.3 (19.6–**26.5**) | 28 (24–34) | 26.8 (25.4–27.6) | 1,250 (1,247–1,251) | 1.7 |
| | 0.2.0 | 411 (389–416) | **957** (164–1,739) | **1,881** (506–2,281) | 32.1 (31.9–34.3) | 1,438 (1,411–1,440) | 10.9 (10.7–11.0) |
| The same, 648,000 | Current | 642 (622–664) | **2,550** (2,150–2,947) | **3,963** (3,396–4,252) | 20.6 (20.3–21.1) | 1,268 (1,264–1,273) | 1.9 (1.8–1.9) |
| As much as it takes, on 16 cores | Kafka Streams 4.4 | 329 (304–389) | **3,637** (1,589–3,932) | **3,801** (1,671–4,030) | | | |
| `steady.toml`, 400,000 | Current | 295 (259–432) | **11,518** (11,321–13,566) | **14,246** (13,697–15,032) | 57 (48–59) | 2,297 (1,814–2,334) | 7.3 (4.8–7.7) |
| | 0.2.0 | 206 (202–284) | **19,415** (8,266–20,627) | **20,890** (8,700–21,807) | 77 (65–78) | 2,386 (2,281–2,479) | 17.4 (16.3–18.1) |

More can be applied than is offered while a backlog from the cold start clears. About 1.2 KB of the fall in allocation is in the bench's own handler.

`steady.toml` runs at 400,000 to 600,000 a second until [the virtual disk slows to about 500 MB a second](disk-roof.md), which it does for spells of
13 s or more. Its four servers share that disk. With the logs in memory, [p99 was still over 50 ms](depots-and-pace.md).

Kafka Streams ran exactly once, synced on every replica, with 100 ms commits and 300,000 similar chains in flight. It moves no agents.

### A substation's host

`sparse.toml` has 100 hosts, each with 40 agents and 80 messages a second. All its bounds held.

| | Current | 0.2.0 |
|---|---|---|
| p99, ms | 6.6 (6.2–6.9) | 8.6 (8.3–9.2) |
| p99.9, ms | 9.0 (8.4–9.4) | 12.7 (10.8–13.5) |
| A host's process: cores | 0.028 (0.026–0.030) | 0.039 (0.038–0.042) |
| A host's process: MiB | 107 | 103 |
| With its share of the servers: cores (bound 0.1) | 0.079 (0.075–0.084) | 0.084 (0.082–0.090) |
| With its share of the servers: Mbit/s (bound 2.5) | 1.46 | 1.51 |
| Disk bytes a message | 6,048 (6,037–6,126) | 6,335 (5,675–6,700) |

A quiet host's code is [optimised only after about a quarter of an hour](host-compiler.md), which these runs do not reach.
The journal also times [the client, HTTP and large hops](interfaces.md). Three cases there are slower than in 0.2.0.

### Limits

| Limit | Consequence |
|---|---|
| A depot's leader is one thread, good for 80,000 to 90,000 messages a second of `steady.toml` | Plan for a third of that, so that it can catch up |
| `steady.toml` writes about 0.9 GB a second, for all replicas | Give each server its own disk |
| Young collections take about 10 ms on `steady.toml` | They add to the p99 under heavy load |
| A cold JVM needs a few seconds of load to reach full speed | A cluster that starts at full rate needs spare capacity to work off a backlog |
| A 16 MiB agent takes about a quarter of a second to hop | Its mail waits meanwhile |
| A heap that grows moves into unmapped memory | Give a busy server an `-Xms` of 2 GiB and five times its state. By default its heap stops at a quarter of the memory, or 28 GiB |

The journal has [what a message costs](cost-of-a-message.md) and [where it waits](waiting-stages.md).

## Overload and faults

Overload and faults cost time, and gave no wrong answer in any run here. The machine and settings are those of
[Performance](#method). A cell has the median and range of three runs, and bold marks a miss. Times are in ms.

### Overload and weak links

These runs are of commit `d06e631`, and the five checks held in all. Each had a virtual machine of 8 cores for its whole cluster, three
machines for each workload. The machines shared their hardware, and one's speed varied by 15% or more between runs.

#### Many times the peak

The **peak** is the most messages a second that a machine sustained, once warm. Goodput must be 90% of it while overloaded, and 80% while draining.

```sh
scripts/overload workloads/chains.toml
scripts/overload --divide 4 workloads/steady.toml
scripts/overload workloads/overload.toml
```

| Workload | Peak, thousands | Offered | Overloaded, % | Draining, % |
|---|---|---|---|---|
| `chains.toml` | 240 (236–247) | 2 times | 92 (92–104) | 80 (**78**–82) |
| | | 5 | 117 (95–127) | 98 (89–126) |
| | | 10 | 110 (98–124) | 97 (96–115) |
| A quarter of `steady.toml` | 176 (148–225) | 2 | 106 (**78**–106) | 122 (86–123) |
| | | 5 | 97 (**72**–100) | 126 (98–129) |
| | | 10 | **73** (41–77) | 123 (90–134) |
| `overload.toml`'s streams, two runs | 132 and 190 | 2 | 113 and 108 | 116 and 112 |
| | | 5 | 102 and 93 | 131 and 91 |
| | | 10 | **71** and 104 | 108 and 102 |

The overloads lasted 25, 16 and 8 s, and every run settled. A share can pass 100%, since a late agent sends many messages in one turn.

Just past the peak, the wait is shared. With 3% too much of `steady.toml` for 20 s, p99.9 was 1,697 and 3,217. With 8 to 26% too much of `chains.toml`,
it was 1.3 to 1.6 times the least wait that the backlog allows.

**A cold start** at the peak, for 50 s, tipped nothing over. `chains.toml` kept up within 10 s. The other two applied only 54 to 90% of their peaks, and drained afterwards.

#### Workloads with bounds

```sh
scripts/measure workloads/overload.toml     # likewise hot-receiver, narrow-links and weak-region
scripts/measure workloads/depot-outage.toml --servers 7 --home-servers 3
```

0.2.0 ran once, on another machine, where `depot-outage.toml` had 16 cores.

| Workload | Measure | Bound | Current | 0.2.0 |
|---|---|---|---|---|
| `overload.toml` | Commands' p99 | 250 | 109 (107–118) | **515** |
| | Commands' worst | 2,000 | 242 (189–358) | 1,335 |
| | p99 a minute after the burst | 25 | 16 (15–16) | **39** |
| `narrow-links.toml` | Commands' p99 | 500 | 200 (195–214) | **81,592** |
| | p99 after the burst | 60 | 9.5 (9.0–15) | **22,708** |
| `hot-receiver.toml` | Other agents' p99, times | 1.5 | 0.85 (0.83–1.06) | **1.64** |
| `depot-outage.toml` | p99 in healthy districts | 50 | 42 (20–46) | **70,189** |
| | p99 at the end | 50 | **58** (26–96) | 9.1 |
| `weak-region.toml` | Worst wait in other regions | 1,000 | 63 (58–121) | **19,055** |
| | Their p99, times | 1.5 | 1.07 (0.98–1.14) | 1.43 |
| | The weak region's p99 | 2,000 | 41 (41–49) | **39,092** |
| | p99 at the end | 40 | 14 (7.9–17) | 17 |

No run had over 0.006 repeats and refusals for each message, where 0.2.0 had up to 14. Without a fault there was no election and no host
declared down. **One run lost 10 links**, a flood from two hosts on the slowest machine. The hot receiver, whose handler takes 1 ms, applied 730 to 890
messages a second until its backlog was gone.

#### Small heaps

`experiments/small-heaps/run` gives three servers 512 MiB each, and asks other agents 500 times a second. No process died, and each cause
[was cleared](../docs/operating/memory.md#clearing-it) or ended by itself, within 9 s. **Other agents' p99 more than doubled in every trial.** It is worst while the cause is at full speed.

These runs kept all mail in the heap, and have not been repeated with [mail on disk](../docs/operating/memory.md#mail-on-disk). Mail for paused agents, and a cascade, now go on until the disk's quota nears.

| Trial | Users were told | Others' p99 before | Over 20 s of the cause | In its last 5 s |
|---|---|---|---|---|
| 1,200 MiB for paused agents | `OVERLOADED`, after 142 MiB | 4.5 (2.9–5.7) | **73** (65–145) | 8.3 (6.6–**17**) |
| A cascade of 2^25 messages | `memory`, `memory-held` | 4.3 (3.0–4.3) | **1,286** (1,241–1,325) | **8.7** (4.4–19) |
| 510,000 names that do not exist | `memory-held`, `senders-held` | 4.0 (2.8–6.6) | **625** (356–645) | **37** (6.1–38) |
| 480 MiB for agents that then resume | `OVERLOADED`, after 81 MiB | 4.5 (2.7–5.7) | **102** (101–118) | 7.0 (2.6–8.4) |
| 320 turns that each write 8 MiB | | 3.9 (2.8–16) | **1,183** (614 to refused) | **154** (115–199) |
| 32 readers of a 60 MiB agent | 429, for all but one | 2.7 (2.4–5.3) | **8.5** (5.2–13) | 3.0 (2.3–**12**) |

A turn of many MiB is one log entry, and its depot's small mail waits for it. In one run, over 1% of other agents' questions were refused with `OVERLOADED` or never answered.

### Kills and power cuts

Commit `78a1798` and 0.2.0 ran alternately on 32 cores, and the five checks held in all. The last three rows are from a machine of
the newer family 26, at 200,000 messages a second and without `peak-kill.toml`'s 16 MiB agents. Other work shared it during the first runs.

```sh
scripts/measure --warmup 15 --duration 12 workloads/host-kill.toml
scripts/measure --warmup 18 --duration 26 workloads/power-cut.toml
scripts/measure --warmup 20 --duration 42 workloads/peak-kill.toml --rate-scale 0.5
```

| Fault | Measure | Bound | Current | 0.2.0 |
|---|---|---|---|---|
| A host with 25,000 agents is killed | Recovery | 2,000 | 1,193 (1,144–1,208) | **2,355** (2,355–2,472) |
| Everything loses power for 3 s | Recovery, from the cut | 8,000 | **16,146** (15,131–16,261) | **16,032** (15,729–17,007) |
| One of four servers is killed for 5 s | Recovery | 1,000 | 631 (414–**1,596**) | 819 (711–**2,189**) |
| | The worst wait | 2,000 | 1,578 (685–**2,286**) | 986 (905–**23,085**) |
| | p99.9 | | 1,231 (399–1,735) | 472 (440–14,860) |

The current version's runs ended before the returned server had taken its depots back. [That step has held mail for up to 1.6 s](takeover.md).

### Not measured again

The journal has 0.2.0's figures for `chase.toml`, `storm.toml`, `crash.toml` and `servers.toml`,
[on one machine](figures-0.2.0.md#faults-and-storms) and [on several](figures-0.2.0.md#fault-workloads-on-several-machines).
There, a district for each host made recovery from a killed leader take over a second, and three servers at 20,000 messages a second each
had too little room to recover in time. On `ecbe2cbf` the five checks held in [one scaled-down run of each](stuck-or-slow.md#the-bench).
