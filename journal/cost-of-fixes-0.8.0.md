# What the fixes of 0.8.0 cost together

About 160 fixes lie between 0.7.0 (`06001c99`) and `d2eb09bd`. Builds ran alternately, three times each, on virtual machines of 32 cores with other tenants. Each cell has every run in order.

## The fixes alone

```sh
experiments/compare . . 0-15:new.chains 0-31:new.sparse
```

The hypervisor withheld so much time that the latencies say nothing. The first pair of `chains.toml` ran out of time, and gave no figures.

| | 0.7.0 | `d2eb09bd` |
|---|---|---|
| `chains.toml`: time withheld, % | 27, 12, 8 | 14, 13, 3 |
| CPU a message, µs | 36.3, 36.3 | 34.6, 34.4 |
| p50, ms | 19, 23 | 55, 19 |
| p99 | 42, 45 | **906**, 33 |
| Hosts' allocation a message, bytes | 1,514, 1,516 | **2,010, 1,964** |
| `sparse.toml`: time withheld, % | 41, 26, 17 | 34, 21, 17 |
| CPU a message, µs | 1,164, 1,156, 891 | 1,200, 1,126, 899 |
| p50, ms | 86, 17, 8.8 | 27, 15, 10.2 |
| p99 | 323, 43, 14 | 80, 34, 19 |

The run with 906 ms applied 285,000 a second of 270,000 offered, so it began with a backlog.

**Hosts allocated 30% more.** A flight recording showed that each `patch` kept an undo, since the mark that it may add can be refused, and a refused call must leave nothing.
The value's two ends now show beforehand whether it could need a mark (`RawValues.mayGainMark`), and only then is an undo kept.
At a tenth of the load, single runs gave 1,550 bytes for 0.7.0, 1,926 before that change and 1,615 after. Its gain in CPU is lost in the noise.

## With that, and the speed work

`chains.toml` and `sparse.toml` ran side by side, on 16 cores each, with at most 5% withheld. The peak is the best five seconds of `chains.toml` at three times its rate, with logs in memory.
It had a warm-up of only 10 s, and its first pair ran out of time.

| | 0.7.0 | `b771d3d10` |
|---|---|---|
| `chains.toml`: CPU a message, µs | 35.1, 34.2, 33.7 | 34.3, 32.5, 31.8 |
| p50, ms | 20.1, 14.8, 14.8 | 19.9, 14.3, 12.5 |
| p99, against a bound of 25 | 64, 28, 26 | 49, 25.1, 22.5 |
| p99.9 | 80, 39, 33 | 63, 32, 31 |
| Hosts' allocation a message, bytes | 1,513, 1,512, 1,510 | 1,553, 1,544, 1,543 |
| Peak, thousands a second | 375, 400 | 386, 418 |
| `sparse.toml`: CPU a message, µs | 844, 847, 794 | 873, 820, 810 |
| p50, ms | 8.1, 8.2, 7.9 | 8.3, 8.1, 8.0 |
| p99, against a bound of 25 | 12.8, 12.8, 12.7 | 13.0, **32.7**, 12.3 |
| p99.9 | 16, 16, 42 | 16, 72, 16 |
| A host's memory, MiB | 151, 151, 151 | 153, 154, 153 |

The five checks held in every run that ended. CPU, the median and the peak are no worse. A host takes 2 MiB more.
One run of `sparse.toml` missed its p99, and one of 0.7.0 had a shorter stall. Neither was traced.
