# The baseline

The tag `baseline`, commit `a65ffca31efa01df3c4e9af7b0777c7062119a29`, is the system before the work on speed. Mail
between districts took three commits.

These figures are from the first changes for speed. [The manual](../docs/measurements/performance.md) has the latest comparison.

## Method

The baseline and a later commit ran alternately, three times each, alone on a 32-core AMD EPYC virtual machine with one
disk. Each used its own bench and default layout. The workloads were shortened, so the JVMs were less warm than in a full
run. Figures are medians with ranges, and times are in ms.

| Workload | Later commit | Warm-up, measured, settle | Cores |
|---|---|---|---|
| `sparse.toml` | `24ee9c6` | 25, 15, 10 s | 32 |
| `chains.toml` | `16650d5` | 15, 12, 8 s | 16 |
| `steady.toml` | `22affb0` | 15, 10, 5 s | 32 |

## Figures

| Workload, rate scale | Version | p50 | p99 | p99.9 | Cores used | Bounds |
|---|---|---|---|---|---|---|
| sparse, 1 | baseline | 5.9 (5.7-6.1) | 9.9 (9.1-10.8) | 21 (12-22) | 10.5 (10.0-10.5) | `host_cores` fails |
| | later | 8.4 (8.4-8.6) | 12.5 (12.0-15.4) | 15 (14-25) | 8.7 (8.5-9.2) | hold |
| chains, 0.5 | baseline | 9.3 (9.0-10.2) | 37 (34-43) | 65 (57-77) | 11.4 (11.3-11.9) | p99 fails |
| | later | 11.5 (11.4-11.9) | 27 (27-30) | 39 (38-41) | 7.6 (7.6-8.2) | p99 fails |
| chains, 1 | baseline | 342 (159-946) | 2,673 (485-8,610) | 5,095 (983-12,935) | 15.1 (14.6-15.2) | both fail |
| | later | 18 (17-18) | 65 (64-87) | 121 (92-136) | 11.6 (11.1-11.7) | p99 fails; p99.9 twice |
| steady, 0.25 | baseline | 28 (26-425) | 189 (140-never) | 288 (175-never) | 20.4 (19.8-20.9) | both fail; `hops` once |
| | later | 15 (15-18) | 44 (42-51) | 58 (54-70) | 18.6 (18.6-18.7) | p99 fails |

The later version is faster under load and cheaper everywhere, but slower at light load. On chains at 1 it carried 268,000
to 270,000 messages a second, and the baseline 178,000 to 280,000 with a backlog. No search was made for a lower scale at
which either holds the bounds of chains or steady.

The five checks held in all these runs but one. The baseline's first run of steady did not settle, and failed checks 3 and
5. Its bench checked records that were still growing, which may explain check 3, but that was not confirmed.

Steady at 1 overloaded both. Those runs were stopped after 58 s, before their checks. Over the ten measured seconds the
baseline committed 82,000, 95,000 and 122,000 messages a second. The later version, in two runs, committed 168,000 and
287,000, and its rate fell as the backlog grew.

## Kafka Streams

It ran between the runs of chains, on the same 16 cores: version 4.4.0, exactly once, three brokers that sync every write,
and similar chains among 200,000 entities. Each figure is from 8 s, and its audit was exact every time.

| Commit interval | Most messages a second | p99 at that rate | Half that rate: p50 | p99 |
|---|---|---|---|---|
| 100 ms | 267,000 (219,000-310,000) | 1,278 (1,245-1,786) | 459 (446-467) | 631 (623-664) |
| 10 ms | 54,600 (49,400-54,700) | 3,506 (3,277-3,539) | 217 (186-250) | 291 (252-336) |

The most is from a closed loop with 150,000 chains in flight, so its latency is mostly queueing. Longer runs on another
machine reached 515,000 and 134,000 messages a second, so these short ones may understate it.
