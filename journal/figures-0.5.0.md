# The figures of 0.5.0

These are all the runs behind [Performance](../docs/measurements/performance.md) and [Overload and faults](../docs/measurements/faults.md). The five checks held in every run of the bench.

## Beside the targets

Ratios are 0.5.0 over 0.4.0 (`d7989d90`), one for each pair of runs.

| | Ratios | Target | Met |
|---|---|---|---|
| `chains.toml`: CPU a message | 0.72; 0.86; 1.01 | 0.67 | [No](blocks.md) |
| Half of `steady.toml`: CPU a message | 0.63; 0.89 | 0.7 | Not shown: most runs fell behind the disk, which makes batches larger |
| Its disk bytes | 0.97; 0.93 | 0.75 | [No](disk-bytes.md) |
| `sparse.toml`: servers' CPU | 0.61; 0.57; 0.66 | 0.55 | No |
| Its p99, ms | 17.5; 13.3; 34.5 | 12 | No |
| Typed state: hosts' CPU with the map | 0.18 | 0.4 | Yes |
| Its disk bytes, with the agent unchanged | 0.24 | 0.2 | No, but [0.13 earlier](typed-state.md) |
| Listing: a page, and all, [recorded at `28e20790`](agent-directory.md) | 0.17 and 0.25 | 0.1 and 0.2 | No |
| Highest rate seen within a p99 of 25 ms, over Kafka Streams' peak | 1.37; under 1.30 | 1.5 | No |
| Half of `peak-kill.toml`, logs in memory: recovery, and the longest wait | 1.10 and 0.76 | No worse | About the same |

## Not measured

These did not run on the final code: `overload`, `growth`, `outgrown-district` and `depot-outage.toml`, all of `steady.toml` with its logs in memory, goodput at ten times the peak, and small heaps.
Earlier commits of 0.5.0 have figures for [growth and an outgrown district](moving-hosts.md), and for [`steady.toml`](blocks.md). Only `chains.toml` and `sparse.toml` have three pairs of runs, and of the fault workloads only `peak-kill.toml` ran on 0.4.0 too.

## Every run

Each part had a fresh 32-core AMD EPYC (family 25) virtual machine. A line that begins with `$` has the steps given to `experiments/compare`, and the lines after it are their output, without allocation and strain.
`ms` is p50/p99/p99.9/worst, `cores` is servers+hosts+bench, and `us` and `disk` are for each message. Bounds follow in the file's order, with `!` for a miss. The hypervisor withheld at most 3% of any run's time on the first two machines.

Kafka Streams had [the baseline's set-up](baseline.md#kafka-streams) with 100 ms commits, four fetchers and 300,000 chains in flight, for 10 s after 10 s of warm-up. Its state was not audited.

`peak-kill` ran as `scripts/measure --warmup 20 --duration 15 FILE --rate-scale 0.5 --work /dev/shm`, with the kill at 3 s and 199,992 agents. From 200,000 agents on, 0.5.0's bench
probes through new clients and 0.4.0's does not, so only a smaller count compares like with like. With 200,000, runs shortly before these recovered in 926 to 1,684 ms.

### First machine: `3278ab63`

It differs from `8ece4f39` in one rule, for turns that are held while memory is short.

```text
$ 0-15:old.chains,new.chains,old.chains=1.5,new.chains=1.5
old.chains 268.2k/s ms 9.54/15.1/19.2/28.8 cores 7.04+1.5+0.327 us 31.8 disk 1288
new.chains 268.6k/s ms 11.5/19.2/24.1/37.9 cores 4.95+1.22+0.267 us 23 disk 1252
old.chains=1.5 403.7k/s ms 13.8/22.9/28.2/40.9 cores 8.91+2.12+0.421 us 27.3 disk 1261
new.chains=1.5 405.1k/s ms 13.7/24/29.2/44.2 cores 7.55+1.91+0.398 us 23.4 disk 1244
$ 0-15:old.sparse+16-31:new.sparse 0-31:old.steady=0.5,new.steady=0.5
old.sparse 8.0k/s ms 4.45/8.15/13.1/23.9 cores 4.84+3+0.152 us 974 hostMiB 10952 disk 5234 host_mbit=1.47
new.sparse 8.0k/s ms 8.29/17.5/46.9/101 cores 2.95+3.31+0.191 us 778 hostMiB 11174 disk 5132 host_mbit=1.45
old.steady=0.5 199.8k/s ms 13.4/59.2/69.8/208 cores 13.9+4.76+0.891 us 93.6 disk 2767
new.steady=0.5 179.9k/s ms 554/5603/7668/8339 cores 8+2.66+0.712 us 59.3 disk 2680
$ 0-15:old.Whole,new.Apart+16-31:new.Whole,new.typed
new.Whole 11884 a second, us on servers 184.0, on hosts 541.8, disk 3152 B
old.Whole 22098 a second, us on servers 106.3, on hosts 434.0, disk 12889 B
new.Apart 20134 a second, us on servers 70.5, on hosts 76.2, disk 2243 B
new.typed 40.1k/s ms 7.93/24.5/54.6/69.9 cores 1.9+1.94+0.139 us 95.8 disk 3159
Kafka Streams 295294 a second, ms 754/3834/3965/4129, cores 7.1
$ 0-7:new.faulty-servers+8-15:new.hot-receiver+16-23:new.weak-region,new.thin-server+24-31:new.narrow-links,new.host-kill
new.weak-region 5.5k/s ms 8.63/23.9/47.2/3146 cores 2.01+1.82+0.122 max=89.2 slowdown=0.867 max=76.4 slowdown=0.88 p99=46.3 p99=12.1 hops=1
new.narrow-links 5.4k/s ms 541/14737/16138/16400 cores 2.5+1.36+0.157 p99=289 p99=65.1!
new.thin-server 4.1k/s ms 7.55/14.3/41.8/80.1 cores 1.65+0.945+0.078 p99=12.4 p99=51.8
new.faulty-servers 18.2k/s ms 9.22/408/812/1130 cores 2.35+1.8+0.207 p99=69.3 max=292 p99=196 max=879 p99=271! max=936 p99=78.5 max=159 tail=2.64 max=1130 max=1068 p99=18.7
new.host-kill 15.0k/s ms 7.7/1428/2400/2974 cores 3.31+1.24+0.363 recover=2652!
new.hot-receiver 10.6k/s ms 9.89/126616/138281/146670 cores 2.57+2.07+0.0991 slowdown=1.05
$ 0-15:old.chains,new.chains,new.chains=1.25
old.chains 268.6k/s ms 8.69/14/31.2/39.5 cores 6.33+1.29+0.267 us 28.4 disk 1291
new.chains 268.6k/s ms 10.9/22.5/35/72.4 cores 5.33+1.26+0.263 us 24.5 disk 1255
new.chains=1.25 337.6k/s ms 10.7/20.4/25.8/33.1 cores 5.9+1.47+0.289 us 21.8 disk 1236
```

### Second machine: `8ece4f39`

```text
$ 0-31:new.steady=0.5 0-15:new.sparse+16-31:old.sparse 0-31:old.steady=0.5
new.steady=0.5 191.5k/s ms 192/1797/3224/3734 cores 9.59+3.65+0.819 us 69.1 disk 2619
new.sparse 8.1k/s ms 8.29/13.3/17.9/30.7 cores 2.95+3.24+0.177 us 769 hostMiB 11180 disk 5155 host_mbit=1.45
old.sparse 8.1k/s ms 4.69/9.38/12.8/28.8 cores 5.18+3.14+0.18 us 1034 hostMiB 11031 disk 5157 host_mbit=1.47
old.steady=0.5 157.7k/s ms 687/5984/8675/9101 cores 9.2+2.99+0.763 us 77.3 disk 2802
$ 0-15:new.crash+16-31:new.servers
new.crash 12.0k/s ms 9.62/5313/8126/9150 cores 3.14+3.34+0.327 recover=103 p99=56.8! recover=1603 p99=15.1
new.servers 60.0k/s ms 60.5/25215/34243/45842 cores 6.28+4.38+0.639 recover=3971! recover=5878! p99=4248!
$ 0-15:new.chains=1.5 0-15:new.chase+16-31:new.power-cut 0-31:new.storm
new.chains=1.5 405.9k/s ms 14.5/70.9/98.6/144 cores 7.38+1.86+0.369 us 22.8 disk 1243
new.power-cut 30.1k/s ms 2263/22741/24740/25690 cores 5.6+5.51+0.837 recover=22807!
new.chase 25.7k/s ms 11.1/147/273/628 cores 5.1+5.95+0.308 p99=191! max=628 hops=0.988 p99=144!
new.storm 205.5k/s ms 17.5/1368/2101/6328 cores 10.6+4.23+0.878 us 72.3 disk 2448 drain=3213 hops=1 slowdown=0.0347 slowdown=0.15 p99=155!
old peak-kill 199.7k/s ms 9.94/33.1/215/494 cores 14.7+4.62+1.03 us 96.8 max=494 recover=350
new peak-kill 199.7k/s ms 10.9/39.1/205/375 cores 13+4.3+1.01 us 86.8 max=375 recover=386
Kafka Streams 310992 a second, ms 1065/2589/2687/2720, cores 8.0
```

### Third machine: `8ece4f39`

It was noisy. Each line ends with the share of time that was withheld.

```text
$ 0-15:old.chains,new.chains 0-15:old.sparse+16-31:new.sparse 0-15:new.Whole+16-31:new.Apart
old.chains 268.0k/s ms 10.3/17.4/22/32.2 cores 7.44+1.62+0.343 us 33.8 disk 1297 2%
new.chains 267.3k/s ms 22.2/97.6/148/218 cores 7.28+1.84+0.406 us 34.1 disk 1225 4%
old.sparse 8.0k/s ms 5.61/46.8/93/132 cores 5.3+3.51+0.179 us 1096 hostMiB 10964 disk 6220 host_mbit=1.47 7%
new.sparse 8.0k/s ms 9.34/34.5/50.6/70.7 cores 3.5+3.89+0.215 us 919 hostMiB 11183 disk 5000 host_mbit=1.44 6%
new.Apart 20204 a second, us on servers 97.4, on hosts 97.7, disk 2228 B 2%
new.Whole 15009 a second, us on servers 122.8, on hosts 454.2, disk 3397 B 2%
```

## Other operations

These come from builds of 0.5.0 on a busy machine, so take them as rough. Each names its commit, and is one run unless it lists more.

### Backup and restore

`experiments/backup` shared 32 cores with a cluster of 200,000 agents and its load (`2c466c9d`). A backup's pace under heavy load has changed since.

| Load | Size | `backup` | `backup verify` |
|---|---|---|---|
| A tenth of `steady.toml` | 2.9 GB | 35 s | 20 s |
| `chains.toml` | 1.5 GB | 15 s | 12 s |

One backup after another raised the p99 of `chains.toml` from 15 to 19 ms. Restoring the agents of `steady.toml`, which are 1.5 GB, took 38 and 46 s on four cores. A log adds the time to replay it three times.

### Feeds

These are records a second from `experiments/feed-rates`. Three servers, two hosts and the reader shared three cores (`9b447e5d`).

| Record | Emitted, and followed in Java | Catching up in Java | Catching up over HTTP, in Python |
|---|---|---|---|
| 100 bytes | 104,000 | 860,000 | 66,000 |
| 16 KiB | 3,600 | 20,000 | 4,300 |

### Sources and bridges

Each row is how fast 900,000 records of about 100 bytes took effect at 1,000 agents. The cluster, the broker and the sender shared three cores (`83f8419d`).

| Way in | Records a second |
|---|---|
| A Java `Sender`, with 20,000 sends under way | 24,000; 33,000 |
| A Java [source](../docs/recipes/sources.md), likewise | 73,000; 84,000 |
| [`hopmail bridge kafka`](../docs/recipes/kafka.md), from one partition | 36,000; 40,000 |
| [`hopmail bridge mqtt`](../docs/recipes/mqtt.md), from Mosquitto 2.0.11 with QoS 1 | 29,000 |

```sh
mvn -Dquick test -pl hopmail-cli -am -Dtest=BridgeRates -Drecords=900000
```

Other files time [listings](agent-directory.md), [searches and broadcasts](broadcast.md#times), and [hops of 16 MiB agents](streamed-parcels.md#a-second-at-each-hop).
