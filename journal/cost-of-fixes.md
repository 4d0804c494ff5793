# What the fixes of 0.4.0 cost together

`c82deb7` (0.3.0) and `f0926145` ran alternately, three times each, on 16 cores of a 32-core AMD EPYC guest with other tenants. Nothing was tuned.

```sh
taskset -c 0-15 scripts/measure --warmup 14 --duration 12 workloads/chains.toml
```

| Median and range | 0.3.0 | With the fixes |
|---|---|---|
| Applied, thousands a second, of 270 offered | 268 (261–270) | 269 (269–275) |
| CPU a message, µs | 31.6 (30.3–32.6) | 32.8 (31.3–34.4) |
| Servers' allocation a message, bytes | 715 (689–787) | 809 (769–811) |
| Hosts' allocation a message, bytes | 1,088 (1,078–1,088) | 1,409 (1,404–1,424) |
| Disk a message, bytes | 1,274 (1,273–1,291) | 1,268 (1,257–1,284) |
| p99, ms | 40 (24–103) | 36 (16–60) |

Only the hosts' allocation is clearly higher. Each turn now copies its input, which is the likely cause. The p99 followed the time that the guest waited for
its cores, from 7 to 129 s a run, so it says nothing of the code. This workload has no hops, devices, orders or large values, where most fixes lie. Those costs are
in [each bug's file](bugs), unmeasured.
