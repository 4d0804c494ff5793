# What the fixes of 0.6.0 cost together

`5863cc6d` (0.5.0) and `ab7465ae` ran alternately, three times each, on 16 cores of a 32-core virtual machine with other tenants. Nothing was tuned.

```sh
taskset -c 0-15 scripts/measure --warmup 14 --duration 12 workloads/chains.toml
```

| Each run, in order | 0.5.0 | With the fixes |
|---|---|---|
| Applied, thousands a second, of 270 offered | 268.8; 268.2; 268.5 | 268.4; 268.7; 268.4 |
| CPU a message, µs | 30.5; 27.3; 27.6 | 34.0; 32.9; 30.9 |
| p99, ms, against a bound of 25 | 22.1; 20.8; 20.4 | **29.4**; **30.7**; 23.5 |
| p99.9, ms | 29.3; 25.5; 26.0 | 36.7; 39.5; 29.2 |
| Seconds that its cores waited for the hypervisor | 26.1; 0.3; 0.6 | 6.9; 37.0; 1.2 |

The bench's five checks held in each. The median CPU is 19% higher, and the quietest pair's 12%. That was not profiled. The likeliest cause is
[the look at every letter's lane](bugs/handler-gets-message-that-its-state-holds.md). `peak-kill.toml` was not run.
