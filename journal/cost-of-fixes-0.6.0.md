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
[the look at every letter's lane](bugs/mail/handler-gets-message-that-its-state-holds.md). `peak-kill.toml` was not run.

## With the later fixes

`5863cc6d` and `3c38b653` ran in the same way. Each run's cores waited for the hypervisor for 0.3 s at most.

| Each run, in order | 0.5.0 | With the fixes |
|---|---|---|
| Applied, thousands a second | 268.5; 268.6; 268.9 | 268.6; 268.6; 268.5 |
| CPU a message, µs | 25.8; 24.7; 27.8 | 30.3; 31.5; 29.0 |
| Servers' cores | 5.60; 5.36; 6.01 | 5.90; 6.12; 5.59 |
| Hosts' cores | 1.32; 1.28; 1.47 | 2.22; 2.35; 2.19 |
| p99, ms | 20.4; 20.1; 23.0 | 25.0; 22.0; 21.8 |
| p99.9, ms | 36.0; 40.4; 44.6 | 35.7; 29.0; 27.6 |

The median CPU is 17% higher. Most of that is on the hosts, which also allocate 2.4 times as much for each message. That was not profiled.

## A substation's host

`5863cc6d` and `f2b45c27` ran `sparse.toml` in the same way, with `--warmup 20 --duration 20`. The figures are means over its 100 hosts.

| Each run, in order | 0.5.0 | With the fixes |
|---|---|---|
| Cores of one host | 0.032; 0.034; 0.031 | 0.037; 0.039; 0.035 |
| Memory of one host, MiB | 112; 112; 112 | 121; 121; 121 |
| Cores of all servers | 3.02; 3.10; 2.86 | 3.09; 3.28; 2.92 |
| p99, ms | 12.2; 12.7; 11.7 | 12.5; 13.0; 12.1 |

## At `737afd97`

`5863cc6d` and it ran alternately: `chains.toml` as above, and then `peak-kill.toml` on all 32 cores. That overloaded both. The first run of 0.5.0 was cut off before it had finished that.

| Each run, in order | 0.5.0 | With the fixes |
|---|---|---|
| Chains: CPU a message, µs | 28.7; 25.4; 23.2 | 31.6; 33.6; 30.2 |
| Chains: p99, ms | 19.4; 22.3; 20.0 | 21.3; 24.0; **27.2** |
| Peak: applied, thousands a second | none; 262; 284 | 242; 227; 274 |
| Peak: CPU a message, µs | none; 57; 51 | 73; 75; 58 |
| Peak: recovery, ms, against 1,000 | none; 975; **1,655** | **1,772**; **1,628**; **1,737** |
| Peak: seconds to settle, of 30 | none; 26.6; 24.5 | **30**; **30**; 29.5 |

The two runs that used all 30 s failed the bench's fifth check. They were not followed until their backlog had drained.

## Followed until they drained

`peak-kill.toml` ran six times with `--until-drained`, scaled down to 12 hosts, on 10 or 12 cores that other work crowded. **Every run drained, and the five checks held.** The first four were of `e09c2fb5`.
The last two had [a fix](bugs/mail/repeated-letter-gets-no-answer.md). In the last three, agents hopped every 12 s.

| Agents | `--rate-scale` | Warm-up and load, s | Deepest backlog, millions | Applied while draining, thousands a second | Backlog ÷ that rate, s | Settled after, s |
|---|---|---|---|---|---|---|
| 75,000 | 0.375 | 15 + 30 | 1.54 | 105 | 15 | 19 |
| 75,000 | 0.42 | 30 + 40 | 6.26 | 37 | 169 | 170 |
| 75,000 | 0.25 | 15 + 25 | 1.88 | 31 | 61 | 66 |
| 30,000 | 0.25 | 10 + 18 | 1.42 | 21 | 68 | 69 |
| 30,000 | 0.25 | 10 + 18 | 1.34 | 31 | 43 | 43 |
| 30,000 | 0.25 | 10 + 18 | 0.87 | 53 | 16 | 17 |

So these runs were slow, and none hung: messages were applied in every second until the last. The two at full size were not repeated. They applied least of the five, so they probably had the deepest backlogs.

One wait was needless. The first, third and fourth runs took 2 to 6 s to go quiet after the bulk of their mail. In the latter two, that was letters in outboxes that waited for a probe. The two runs with the fix went quiet within about a second.

One dip is unexplained. For 8 s the fifth run applied only 1,200 to 5,900 messages a second, with little use of its cores, while mail to three depots was held. It recovered by itself.
The disk was shared, and was not watched. In the sixth run it was, and neither it nor the rate dipped.
