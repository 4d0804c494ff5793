# The fleet before 0.2.0

`workloads/fleet.toml` is 5,000 host processes, 200,000 agents and 400,000 messages a second, with crashes, hot agents, a
1,000-host drain and a WAN. It ran twice on commit `c7794b8`, and the five checks held over 168 million messages each time.
With that commit's defaults it met every bound but one: **p99 on the WAN was 120 ms, against 100**. With
`--tuning pointerTtlMillis=30000` it met them all. That setting's shorter hints have since become the default, which has
met every bound at 1,000 hosts and has not run at 5,000.

[faults.md](../docs/measurements/faults.md) has the smaller fault workloads, and [the journal](scale.md#earlier-runs) has earlier runs.
On starved machines, those missed the latency bounds by far.

## Method and hardware

Each figure is from one run. The machines were shared KVM guests with 8 AMD EPYC cores and 32 GiB, whose speed can differ
by a factor of two. Their traffic passes through user-space tunnels on their own cores. The hypervisor withheld next to
no CPU.

Of 160 machines, ranked by a short CPU loop, the quickest drove, the next 75 ran a server each, 75 ran 67 hosts each, and the
nine slowest were left out. That gives 75 depots and 75 homes. [bench.md](../docs/internals/bench.md#several-machines) has the machine list
and the checks.

```sh
./hopmail bench workloads/fleet.toml --machines LIST --district-size 67 --prepare cluster
./hopmail bench workloads/fleet.toml --machines LIST --district-size 67 --cluster cluster --index N \
    --work /data --listen-all --server-jvm=-Xms3g --server-jvm=-XX:+AlwaysPreTouch
```

## Figures

Bold misses its bound. Times are in ms. The last column is `fleet-1000.toml`, which has the same density, events and bounds
in 110 s. It ran on 10 servers and 20 host machines, none left out, with `--district-size 100`.

| | Bound | 5,000 hosts | 5,000 hosts, `pointerTtlMillis=30000` | 1,000 hosts |
|---|---|---|---|---|
| Commit | | `c7794b8` | `c7794b8` | `b5d79c8` |
| Messages a second | | 399,467 | 399,468 | 79,897 |
| Hops a second | | 7,616 | 7,609 | 1,494 |
| Messages checked | | 167,836,400 | 167,836,283 | 11,192,515 |
| The five checks | hold | hold | hold | hold |
| Flat network: p99 | 25 | 19.6 | 19.7 | 23.0 |
| Flat network: p99.9 | 100 | 33.6 | 42.0 | 37.2 |
| Mail to hot agents: p99 | 50 | 30.3 | 33.0 | 32.7 |
| Hops completed: all, hot agents | 0.95 | 1.000, 1.000 | 1.000, 0.999 | 1.000, 0.999 |
| Recovery from a host's kill | 1,000 | 121 | 98 | 76 |
| Recovery from a host's blackout | 3,000 | 1,588 | 1,598 | 1,615 |
| Recovery from a server's kill | | 281 | 282 | 247 |
| Drain of a fifth of the hosts | 5,000 | 1,048 | 1,113 | 1,159 |
| Bystanders' p99 in the drain, times | 2 | 1.35 | 1.19 | 1.24 |
| `locate`'s p99 before the drain, and in it | | 15.3, 19.8 | 16.2, 17.0 | 17.5, 27.7 |
| WAN: p99 | 100 | **120** | 89.7 | 90.4 |
| WAN: p99.9 | 500 | 135 | 118 | 123 |
| WAN: recovery | 5,000 | 1,655 | 1,745 | 1,737 |
| Legs: p99, most | | 5, 12 | 2, 12 | 2, 7 |
| Cores a host, servers included | | 0.047 | 0.048 | 0.047 |
| MiB a host, servers included | | 158 | 158 | 138 |
| Start of all processes, and creation of all agents, s | | 31, 2.4 | 30, 2.0 | 15, 2.0 |
| Clock error of a machine, at most | | 4.0 | 3.2 | 1.4 |
| Bare round trip between servers: p50, p99 | | 1.4, 4.0 | 1.5, 4.1 | 1.5, 4.8 |
| Bare path of a message: p50, p99 | | 6.0, 11.4 | 6.2, 12.0 | 6.5, 13.8 |

The bare figures are from a TCP probe between the same machines, during the flat part of the same run. Its path has a
message's eight network crossings and one more to return, with no work and no sync. A sync's p99 was 0.8 ms. The WAN's
delay is added by the bench, on top of the tunnels'.

![Latency over the first 5,000-host run, with its faults](fleet.svg)

The sawtooth on the WAN is the age of the depots' hints of where agents are. A hint lasted 60 to 120 s, and an agent hops
every 30 s, so mail to strangers followed old pointers. The shorter setting keeps hints for 15 to 30 s. It also drops
pointers after 30 s, which the present default does not.

## When every host reconnects

`fleet-reconnect-5000.toml` takes every host's links away for 5 s, three times, while the load keeps falling due. It ran on
the commit and machines of the 5,000-host runs, with the default tuning. The five checks held over 50 million messages.

| Fault | Longest wait, s | Back to normal, s | p99 from 15 s after it; bound 25 ms |
|---|---|---|---|
| All 5,000 hosts cut off | 6.7 | 2 | 22.2 |
| All 75 servers killed | 12.2 | 14 | 19.5 |
| All 5,000 hosts killed | 20.1 | 15 | 22.8 |

"Back to normal" is from the fault's end, so with the start of the processes, until the messages due in one second have a
p99 under 25 ms. After the servers' kill it was under 60 ms in 7 s.

## An hour's soak

`./hopmail bench workloads/soak.toml` ran on one such machine, on commit `c7794b8`: 12 hosts, 3 servers, 6,000 agents and
8,000 messages a second, with 36 kills of hosts and 3 of servers. The five checks held over 29 million messages, p99 was
6.2 ms, and the slowest recovery took 293 ms.

Memory and disk were sampled from outside every 30 s, and the live heap by a class histogram every 5 minutes, which forces
a collection. A cell is the highest sample, except for the rates. Each server holds every depot.

| | Minutes 0 to 10 | 20 to 30 | 50 to 60 | Levels off? |
|---|---|---|---|---|
| A host's resident memory, MiB | 321 | 678 | 1,047 | **No**; see below |
| A server's resident memory, MiB | 1,526 | 1,589 | 1,601 | Yes |
| A server's live heap, MiB | 74 | 78 | 83 | Not yet: it grows with the next row |
| Messages that outside lanes remember | 47,000 | 151,000 | 282,000 | Not yet: the cap is 256 a lane |
| Outside lanes | 14,900 | 17,400 | 18,000 | Nearly, at one for each agent and outside sender |
| Pointers | 8,200 | 8,300 | 7,800 | Yes |
| The three data folders, MiB | 973 | 976 | 1,050 | Yes, but for one step of 70 MiB after minute 40 |
| Written to their disk, MB/s | 43 | 43 | 44 | Yes |
| Median of each second's p99, ms | 6.0 | 6.0 | 5.9 | Yes |

The logs took 570 bytes a message, hops included, before replication. Parcels' sizes were not measured.

A host grew by 19 MiB a minute, all of it garbage that its collector never took. Commit `b5d79c8` asks for collections. In
15 minutes of the same load on that commit, no host passed 144 MiB, and all checks held. The whole hour has not run on it.

## Sizing

Measured in the first 5,000-host run, at 40 agents and 80 messages a second for each host:

| Part | Takes |
|---|---|
| Host | 0.037 cores and 107 MiB |
| Its share of the servers | 0.011 cores |
| Its traffic, the servers' included | 2 Mbit/s |
| Server at 5,300 messages a second | 0.7 cores, and 3.3 GiB with its 3 GiB heap |
| Its machine, with the kernel, the tunnel and the bench | 2.4 cores, and 93,000 TCP segments sent a second |
| Machine of 67 hosts, likewise | 3.0 cores |

Give servers 8 cores: a cold one needs them to compile while it serves. Keep a district at or below 100 hosts, and add
servers until the round trip between them under load is near its idle value. At 5,000 hosts that took 75: a short run on 50
had a p99 of 26.5 ms. Three servers at 20,000 messages a second each [recovered late](figures-0.2.0.md#servers).

| Hosts | Messages a second | Districts | Servers | Hosts' cores | |
|---|---|---|---|---|---|
| 1,000 | 80,000 | 10 | 10 | 38 | measured |
| 5,000 | 400,000 | 75 | 75 | 184 | measured |
| 15,000 | 1,200,000 | 225 | 225 | 550 | **extrapolated** |
| 50,000 | 4,000,000 | 750 | 750 | 1,840 | **extrapolated** |

The extrapolated rows multiply the run on 75 servers, and say nothing of latency. One cost does not scale that way: a
depot's leader keeps a link to every other leader. With 750 depots and 750 homes that is 1,500 links for each, and nearly
every frame has a packet of its own. Each heir keeps as many idle links, which the measured runs did not yet have. The [simulator](../docs/internals/testing.md#a-large-fleet) has run 50,000 hosts in 401 groups.

## Why 0.3.0 is slower at 1,000 hosts is not known

Run beside 0.2.0, `9d99375` had a flat p99 of 74.6 ms against 54.6, and 221 against 145 on the WAN. The suspects were two savings of
packets: bundling appends to followers, and a pace that lengthens with load. One run on the same machines had neither, and a fixed
pace of 1 ms. Its flat p99 was 85.6 ms, its WAN p99 151, and its servers took 16.0 cores against 14.9. It had 7 elections, and no leader
stepped down as slow. One run each cannot tell that from noise, so nothing changed. Next, time each of the two by itself, three runs each.
