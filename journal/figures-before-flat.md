# Figures before the flat message path

"Current" is commit `43002ba`, timed alternately with 0.2.0, three runs each, on a 32-core AMD EPYC (family 25) virtual machine.

## Heavy load

| Offered a second | Version | p99, ms (bound 25) | p99.9, ms (bound 100) | CPU a message, µs | Disk, bytes | Allocated, KB |
|---|---|---|---|---|---|---|
| `chains.toml`, 270,000, on 16 cores | Current | **30** (24–46) | 73 (46–81) | 39.8 (39.1–40.6) | 1,263 (1,259–1,291) | 8.0 (8.0–8.2) |
| | 0.2.0 | 21 (20–23) | 30 (28–36) | 39.2 (38.9–40.0) | 1,460 (1,448–1,465) | 10.9 |
| The same, 405,000 | Current | **54** (52–58) | 94 (91–**124**) | 32.2 (31.8–32.8) | 1,241 (1,241–1,244) | 8.0 (7.9–8.0) |
| | 0.2.0 | **2,482** (829–2,845) | **3,242** (1,217–4,112) | 33.1 (32.4–34.6) | 1,437 (1,433–1,451) | 10.8 (10.8–11.0) |
| `steady.toml`, 200,000, with all its hops | Current | **4,346** (429–8,724) | **5,370** (789–10,019) | 95 (74–106) | 2,398 (2,281–2,404) | 16.2 (16.0–16.6) |
| | 0.2.0 | **934** (620–6,115) | **1,321** (753–7,234) | 89 (88–102) | 2,625 (2,554–2,923) | 19.4 (19.3–20.0) |

On `steady.toml` both versions have spells with a p99 of 25 to 60 ms, and stalls of seconds whose cause is not known. Cores were idle in the
worst runs, and such stalls [have been traced to the virtual disk](leader-cores.md#the-stalls-were-the-disk) before.

At its full 400,000 a second, one run applied 258,000 a second and 71% of the hops, with a **p99 of 18 s**. It settled 10 s after the load
ended. A message cost 61 µs, 1,792 bytes of disk and 10.6 KB of allocation. On a quiet machine of the newer family 26,
[0.2.0 carried that load](figures-0.2.0.md#steady-load) on 18 to 20 cores. The current version has not run there.

Kafka Streams 4.4 reached 264,000 a second on 16 cores, at a p99 of 5.3 s, in one run on another machine of the same kind. It ran exactly
once, synced on every replica, with 100 ms commits and 300,000 similar chains in flight. It moves no agents. Other runs of it have reached 323,000.

## A substation's host

`sparse.toml` has 100 hosts, each with 40 agents and 80 messages a second. All its bounds held.

| | With the optimising compiler on hosts | 0.2.0 |
|---|---|---|
| p99, ms | 9.5 | 8.5 (8.4–8.8) |
| p99.9, ms | 12.3 (12.2–12.6) | 11.1 (10.6–13.7) |
| A host's process: cores | 0.027 (0.027–0.028) | 0.041 (0.040–0.041) |
| A host's process: MiB | 124 | 104 |
| With its share of the servers: cores (bound 0.1) | 0.067 (0.066–0.067) | 0.085 (0.085–0.086) |
| With its share of the servers: Mbit/s (bound 2.5) | 1.47 | 1.52 |
| Disk bytes a message | 8,012 (7,219–8,508) | 5,629 (5,590–5,700) |

**The first column is not the default.** Commit `43002ba` gave small hosts that compiler from the start. They now get it [after a quarter of an hour](host-compiler.md).
[The journal](host-cost.md) compares the two.

## A server killed under heavy load

`peak-kill.toml` kills one of four servers for 5 s. These runs of commit `c3f212e` are at 200,000 messages a second, and the five checks held.
The machine had no room to spare: before the kill, the p99 of a second was often over a second.

```sh
scripts/measure --warmup 25 --duration 30 workloads/peak-kill.toml --rate-scale 0.5
```

| Measure | Bound | Current |
|---|---|---|
| Recovery of the killed leader's agents | 1,000 | **1,141** (734–1,145) |
| The worst wait | 2,000 | **11,592** (7,143–11,985) |
