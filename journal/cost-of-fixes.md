# What the fixes of 0.4.0 cost together

`c82deb7` (0.3.0) and `88838bb8` ran alternately, three times each, on 16 cores of a 32-core AMD EPYC guest with other tenants. Nothing was tuned.

```sh
taskset -c 0-15 scripts/measure --warmup 14 --duration 12 workloads/chains.toml
```

| Median and range | 0.3.0 | With the fixes |
|---|---|---|
| Applied, thousands a second, of 270 offered | 268.5 (268.4–268.5) | 268.5 (268.4–268.6) |
| CPU a message, µs | 28.7 (28.6–29.7) | 30.3 (29.6–32.3) |
| Servers' allocation a message, bytes | 615 (607–626) | 838 (835–855) |
| Hosts' allocation a message, bytes | 1,100 (1,099–1,101) | 1,405 (1,401–1,407) |
| Disk a message, bytes | 1,274 (1,273–1,278) | 1,282 (1,278–1,288) |
| p99, ms | 13.7 (13.1–13.7) | 14.0 (13.6–15.9) |

CPU is about 6% higher, and allocation about 30%. Each turn now copies its input, which is the likely cause on hosts. That on servers was not traced.
An earlier comparison, with `f0926145` and on a busier guest, gave 31.6 and 32.8 µs. This workload has no hops, devices, orders or large values, where most fixes lie. Those costs are
in [each bug's file](bugs), unmeasured.

The same comparison with `619bae3f` met a busier guest in its first runs, so its CPU shows no difference that can be trusted.

| Median and range | 0.3.0 | `619bae3f` |
|---|---|---|
| Applied, thousands a second | 268.7 (268.4–268.9) | 268.2 (268.0–268.6) |
| CPU a message, µs | 33.2 (29.1–39.4) | 31.1 (30.2–42.1) |
| Servers' allocation a message, bytes | 622 (590–679) | 785 (758–830) |
| Hosts' allocation a message, bytes | 1,078 (1,076–1,081) | 1,441 (1,438–1,442) |

With `a7c85160`, on a guest that ran nothing else, CPU is about 8% higher and p99 about 12%.

| Median and range | 0.3.0 | `a7c85160` |
|---|---|---|
| Applied, thousands a second | 268.4 (268.4–268.6) | 268.5 (268.4–268.5) |
| CPU a message, µs | 28.7 (27.9–29.6) | 31.1 (31.0–32.3) |
| Servers' allocation a message, bytes | 631 (629–646) | 825 (787–873) |
| Hosts' allocation a message, bytes | 1,078 (1,077–1,078) | 1,462 (1,461–1,464) |
| p99, ms | 13.6 (12.8–13.9) | 15.2 (14.4–15.4) |

## Backups, witnesses and the rest of 0.5.0's fixes

`d7989d90` and `f5382e7a` ran alternately, four times each, on an otherwise idle virtual machine: `taskset -c 0-15 scripts/measure --warmup 14 --duration 12 workloads/chains.toml`,
at 268,500 messages a second. Each cell has every run in order.

| | 0.4.0 | `f5382e7a` |
|---|---|---|
| CPU for each message, µs | 31.7, 31.2, 31.5, 30.6 | 31.5, 29.9, 33.2, 35.9 |
| p99.9, ms | 18.3, 19.3, 18.0, 18.0 | 18.2, 18.9, 19.5, 22.2 |
| Disk bytes for each message | 1,303, 1,289, 1,272, 1,285 | 1,281, 1,271, 1,299, 1,282 |

The median CPU is 3% higher, and the ranges overlap. During the last run the machine waited 3.2 s for its host's processors, where the others waited 0.6 s at most.
