# 0.7.0 beside earlier releases

These tables compare releases on one machine. [Performance](../docs/measurements/performance.md) has the method, the workloads and the current figures, and [Speed on one machine](speed-0.7.0.md) says what each change gained.
The releases ran alternately. A cell lists each run in order, and bold marks a missed bound. Runs of 0.7.0 and 0.6.0 measured 40 s after a warm-up of 20, and [those of 0.5.0 and 0.4.0](figures-0.5.0.md) measured 12 to 15 s.

## Small messages

`chains.toml` ran on 16 cores.

| Messages a second | Version | p99, ms (bound 25) | p99.9, ms (bound 100) | CPU a message, µs | Disk bytes a message |
|---|---|---|---|---|---|
| 270,000 | 0.7.0 | 21; 20; 18 | 26; 25; 22 | 31.6; 29.7; 27.5 | About 1,300 |
| | 0.6.0 | **63**; **58**; **56** | 90; **103**; 89 | 36.6; 31.7; 30.1 | About 1,280 |
| 270,000, on a noisy machine | 0.7.0, a later build | **29**; 21; **32** | 46; 43; 43 | 29.9; 27.7; 29.2 | About 1,300 |
| | 0.6.0 | **58**; **45**; **84** | 87; **109**; **156** | 32.7; 31.2; 30.3 | About 1,280 |
| 359,000 | 0.7.0 | **31**; **31**; **29** | 41; 40; 38 | 28.9; 29.6; 28.8 | About 1,300 |
| 486,000, for 25 s | 0.7.0 | **53**; **46** | 70; 61 | 25.0; 24.7 | About 1,270 |

## Larger agents that hop

Half of `steady.toml` ran on 32 cores.

| Version | Applied a second, thousands | p99, ms (bound 25) | CPU a message, µs | Disk bytes a message |
|---|---|---|---|---|
| 0.7.0 | **175**; 208; **191** | **19,400**; **14,100**; **20,700** | 75; 72; 74 | 2,850; 2,459; 2,767 |
| 0.6.0 | **183**; 198; 201 | **31,500**; **30,100**; **17,700** | 81; 74; 72 | 2,807; 2,818; 2,450 |

## A substation's host

`sparse.toml` ran on 16 cores. It was not run on 0.7.0, and [0.6.0's runs](cost-of-fixes-0.6.0.md#a-substations-host) are the latest.

| | 0.5.0 | 0.4.0 |
|---|---|---|
| Median, ms | 8.3; 8.3; 9.3 | 4.5; 4.7; 5.6 |
| p99, ms (bound 25) | 17.5; 13.3; **35** | 8.2; 9.4; **47** |
| p99.9, ms (bound 100) | 47; 18; 51 | 13; 13; 93 |
| Cores of all servers | 2.95; 2.95; 3.50 | 4.84; 5.18; 5.30 |
| Cores of one host | 0.033; 0.032; 0.039 | 0.030; 0.031; 0.035 |
| Memory of one host, MiB | 112; 112; 112 | 110; 110; 110 |
| Mbit/s of one host and its share of the servers (bound 2.5) | 1.45; 1.45; 1.44 | 1.47; 1.47; 1.47 |

## Typed state

`typed.toml` ran on 16 cores, with logs in memory.

| The agent | Messages a second | Version | Hosts' CPU a message, µs | p99, ms |
|---|---|---|---|---|
| Changes one entry of a state map | 40,000 | 0.7.0 | 41; 40; 43 | 12; 12; 12 |
| | | 0.6.0 | 60; 56; 56 | 13; 13; 12 |
| Sets the whole record (`form = "record"`) | 12,000 | 0.7.0 | 197; 192; 203 | 11; 11; 12 |
| | | 0.6.0 | 368; 333; 321 | 16; 14; 14 |

## Python, webhooks and the command line

Python used `send_many` in 0.7.0, and a loop of `send` in 0.6.0. The second table has the medians of five runs of `hopmail agents`.

| | 0.6.0 | 0.7.0 |
|---|---|---|
| Python, one message to each of 2,000 agents: messages a second | 222; 189; 300 | 14,000; 12,400; 19,100 |
| Its CPU a message on servers, µs | 5,400; 6,100; 4,600 | 88; 105; 72 |
| The same when each lane must be opened: messages a second | 89; 83; 98 | 4,700; 4,000; 4,200 |
| Webhook commands from one host, over plain HTTP: commands a second | 2,500; 2,100; 2,200 | 2,800; 2,400; 2,500 |
| With `keep_alive_ms = 1000` | | 2,900; 3,100; 3,000 |
| A warm host's CPU a command, µs | 338; 394; 430 | 288; 374; 316 |
| With `keep_alive_ms = 1000` | | 258; 292; 286 |

| Wall time, and CPU time, in ms | 0.6.0 | 0.7.0 |
|---|---|---|
| After `hopmail prepare` | 918, and 1,231 | 787, and 1,356 |
| Without it | 1,544, and 1,864 | 1,369, and 1,993 |

## A substation's host, a failing server and a power cut

0.6.0 and `ce30fc4e` took turns on one machine of 32 cores, three times each. `faulty-servers.toml` ran on 8 cores, beside the other two on 16. The hypervisor withheld up to 10% in 0.6.0's first run, 4% in its third, and at most 1% otherwise.

| Measure | 0.6.0 | 0.7.0 |
|---|---|---|
| `sparse.toml`: p99, ms | 48.9; 13.9; 14.5 | 14.9; 13.8; 13.8 |
| Cores of its servers | 3.60; 3.25; 3.29 | 3.70; 3.39; 3.48 |
| Cores of its hosts | 4.41; 3.89; 3.90 | 3.85; 3.56; 3.55 |
| Memory of one host, MiB | 121; 121; 121 | 124; 124; 123 |
| `power-cut.toml`: recovery, s (goal 8) | 23.2; 21.5; 23.9 | 21.1; 17.2; 21.0 |
| `faulty-servers.toml`: p99.9 of the whole run, ms | 1,944; 1,158; 1,340 | 1,421; 1,064; 872 |
| Its longest wait after a leader is killed, ms | 959; 327; 284 | 285; 271; 294 |

So a host costs 9% less CPU and 2% more memory, and its servers about 5% more CPU. The power cut misses its goal by as much as before.

## Small messages on the last build

`chains.toml` at 270,000 a second on 16 cores. 0.6.0 and `7e219765` took turns. A star marks a run in which the machine's cores waited 180 s in all for the hypervisor, against under 2 s in the others.

| Measure | 0.6.0 | 0.7.0 |
|---|---|---|
| p99, ms | 42.9; 26.7; 177* | 18.2; 53.9*; 18.1 |
| p99.9, ms | 107; 63; 962* | 21; 75*; 23 |
| CPU a message, µs | 26.1; 27.3; 36.8* | 26.1; 34.5*; 24.2 |

Earlier builds of 0.7.0 had a p99 of 21, 20 and 18 ms, with 31.6, 29.7 and 27.5 µs. On a noisy machine they had 29, 21 and 32 ms, with 29.9, 27.7 and 29.2 µs.
