# A full restart

## The problem

`power-cut.toml` takes 16 s to recover, and its bound is 8. **That bound is still missed.** `experiments/recovery/timeline` showed this on 32 cores, before the changes below:

| Until | Seconds from the cut |
|---|---|
| The power returns | 3 |
| The JVMs have started | 4.2 |
| The servers have checked their logs, and listen | 5.5 |
| The depots have replayed, and lead | 9.7 to 11.7 |
| The last probe is answered, behind all the work that fell due meanwhile | 16.8 |

From the third row on, each depot's leader is one full thread of cold code, and about half of the cores or more are idle. On five cores, a third of the depots' samples in a server's first six seconds were in the interpreter.
So 2.5 s would have to do for the replay, loading 30,000 agents and the backlog.

## What was done

| Change | Result |
|---|---|
| A replay reads up to 2 MiB at once, into memory that is used again. It had allocated, zeroed and copied three times the bytes that it wanted | No gain shown. A third of the load on five busy cores recovered in 19.5 s, against 17.1 and 17.8 on an earlier commit. It has not run on free cores |
| [A leader sends heartbeats from within its passes over its agents](bugs/operations/large-depot-deposes-each-leader.md) | See below |
| Homes replay on threads of their own, and not on the exchange's | Not measured by itself |

All servers were killed and restarted with 1.55 million idle agents, in three depots on six hosts, on five cores. There was one run of each, and other changes to the depots lie between them.

| | Before | After |
|---|---|---|
| Depots' leaders that were deposed after they began to serve, hand-backs aside | 17 | 0 |
| Until status is well, s | 38 | 28 |
| The worst wait, s | 39 | 30 |

Most of what is left is the replay of nine members on five cores. The collector took as much CPU as the members did, with heaps that began at 1 GiB. Terms still rose during the replay, and one server then led all three depots for 18 s.

## After the work on large depots

[A quicker takeover, and compiling rarely trained code sooner](large-depots.md), changed little. `power-cut.toml` took 15.7 s on 32 cores at `df35eedd`. Two runs on the way took 15.4 s and, on shared cores, 18.5.
In those two the servers had checked their logs after 4.7 and 5.3 s, and each depot then replayed for 2.3 to 5.8 s. So even the quickest replay leaves 1 s of the 8 for loading 30,000 agents and answering a probe to each.

| A quarter of the load, on six cores | Recovery, s |
|---|---|
| `Tier0ProfileDelayFactor` as the JDK has it | 22.1 and 21.9 |
| Set to 1 | 18.8 and 21.1 |

During the replay on those cores, the compilers took twice as much CPU as the depots did.

With 1.55 million idle agents, one run on six cores recovered from a kill of all servers in 18.8 s. The replay took 13 to 15 s of that. No term rose twice, and each server led its own depot. It was a workload of the bench, on one core more,
so it does not measure a gain over the 28 s above.

## Not built

| Option | Why not |
|---|---|
| Snapshots twice as often | By arithmetic it saves 2.5 s of replay, and doubles [their disk bytes](disk-bytes.md) for good |
| Replaying one depot on several threads | Records of different agents share lanes' sweeps, parcels' numbers and one arena |
| Serving before the log has been checked | The check finds damage before a member votes |

## Asking clients again

A home told its clients to ask again at most every 200 ms. With depots that come back 300 ms apart, `PowerCutTest` then missed its 1.3 s on 3 or 4 seeds of 10, also on `584301ab5`. Any change of timing can make its own seed one of them.
A gap of 100 ms took that case from 1.22 to 1.15 s on average, and to 1 miss in 10. But with depots that come back together, the slowest seed took 1.4 s where it took 1.1.
`CrowdOfHostsTest` also failed on five seeds of five, against one of three at 200 ms, for no reason that was found. So the gap is 200 ms in a leader's first two seconds, and 100 ms after that.
That case now takes 1.16 s on average and misses on 1 seed of 10, and the other stories keep their starts. **They still have little margin,** and so have `ForkedTermTest` and `SlowTailsTest`.
