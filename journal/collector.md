# The collector, and a cold process

All figures are single shortened runs on a 32-core AMD EPYC virtual machine, some with other work on up to four of its
cores. Times are in ms.

## Young pauses

**The problem.** With the median at 6 ms, `steady.toml`'s p99 was a pause of either of a message's two leaders, plus the time
to catch up after it. What survives a collection is mostly agents that have just landed, and they stay for half a minute.

| Servers' collector | Median pause | Pauses a second | p99 | p99.9 |
|---|---|---|---|---|
| G1, 512 MB young, copied twice | 12.5 | 2.1 | 25.1 | 45 |
| G1, 512 MB young, copied once | 8.7 | 2.0 | 20.8 | 43 |
| **G1, 256 MB young, copied once**, with fewer objects to an agent | 6.0 | 3.7 | 19.6 | 28 |
| Generational Shenandoah, 10 GB | 0.1 | 1.8 | 33 | 161 |
| ZGC, 12 GB, before the [pacing changed](waiting-stages.md), when G1 gave 36 | 0.0 | 0.8 | 152 | 257 |

The concurrent collectors lose on a machine that is 75% busy, since they take a core or two more. An agent's trail of hops was
26 of its roughly 65 objects, and is now one array. Moving state off the heap was planned, and was not tried.

Later, with [cores kept for leaders](leader-cores.md), 128 MB won. The collector's log also showed over 500 dead snapshot chunks
waiting for a full cycle, and a millisecond of each pause spent on them. The arrays that their queue had outgrown were a suspect,
so the queue now starts roomy. Chunks still pile up, at a little over half the rate. Without class unloading, the remark pause
fell from 12 to 5 ms.

## First touches

**The problem.** A restarted server paused for 40 to 170 ms, nearly all of it system time. This machine maps fresh memory at
up to 15 ms a megabyte, and G1 first touches its old regions inside a pause.

| Option | Result |
|---|---|
| `-XX:+AlwaysPreTouch` | No such pauses, but a start takes seconds longer, and each growth of the heap is a pause of 340 to 820 ms |
| **A thread that maps pages just ahead of their use** (`HeapWarmer`), a larger first heap, and no shrinking | Beside six hopping 16 MiB agents, neighbours' p99 went from 48 to 13.5, and the worst pause from 122 to 12 |

A server that restores a snapshot still outruns that thread, and has paused for up to 127 ms. It is a follower then, and
leadership returns to it only after 10 s.

## Cold code

`hopmail prepare` rehearses a small busy cluster, and saves the JDK's ahead-of-time cache for a server and for a host. It holds
their linked classes and method profiles. Starting `steady.toml`'s 28 processes took 2.2 s against 4.9. Other changes went
in between those runs.

## A small host's garbage

Half an hour into the first soak, hosts had grown from 125 to 654 MiB, in a straight line. One held 88,180 agents that had
left, and a forced collection left 10 MiB. The serial collector was growing its old generation instead of collecting it, and
no shorter run had shown that. `HeapTrimmer` now asks for a collection when the heap has tripled, from 48 MiB up.

## A slower machine

Two other 32-core virtual machines, one of them of an older EPYC generation and losing up to 5.7 cores to its neighbours, did
not carry `steady.toml`. In twelve runs on the first, it committed 315,000 to 368,000 of the 400,000 messages due each second,
and three runs failed check 5 because their backlog outlasted `settle`. The other four checks held. On the second, with no
headroom to clear the cold start's backlog, pauses were 20 to 45 ms and the rate fell further as the backlog grew. A larger heap,
and snapshots at five times the state instead of three, made no difference beyond the spread of those runs, so the second was dropped.

## Wrong guesses

- That the bench gave servers a heap sized to their state. It multiplied by a group size that defaults to 0, so each began
  at 2 GiB and grew inside its pauses.
- That a smaller young generation alone would do. At 128 MB, with objects as they were, pauses halved and came four times as
  often, and p99 rose from 36 to 49.
- That shortened runs would predict full ones. They gave `steady.toml` a p99 of 19.6 to 37 ms, and `chains.toml` at 594,000 a
  second 17.6 ms. Full-length runs of later commits gave 26 to 45 ms and 49 ms, and two runs stalled for seconds. Whether the
  later changes, the longer runs or the shared machine made the difference was not separated.
