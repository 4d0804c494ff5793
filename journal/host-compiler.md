# The optimising compiler on a small host

**The problem.** A quiet host finds the processor's caches cold at each wake-up, so [its cost is the code that it touches](host-cost.md). With a shorter
[path](host-path.md) and [transport](moving-bytes.md), quick-compiled code took 0.63 of 0.2.0's CPU, and 0.6 was wanted. Optimised code takes a quarter less,
but costs each host over 2 s of compiling. Where many hosts share cores, that had made mail wait for seconds.

## Can it be made cheap?

Sixteen hosts of `sparse.toml`'s density shared 8 cores, two to a variant. The first figure is from 40 to 60 s after the load began.

| Variant | µs a wake-up | Compiling in the first minute, s |
|---|---|---|
| The quick compiler only | 205 | 0 |
| Optimising after 300 calls, as the `warm-host` profile did | 142 | 2.9 |
| The same, without loop optimisations or escape analysis | 147 | 2.5 |
| And with very little inlining | 150 | 1.8 |
| Only 13 chosen methods, and what they inline | 155 | 2.4 |
| Those 13 early and the rest late, on the start cache's profiles | 183 | 3.5 |
| The same, with less inlining and fewer optimisations | 200 | 0.8 |
| After 1,024 calls, on the start cache's profiles (another run) | 144 | 2.1 |

No: the gain is spread over hundreds of methods. More inlining in the quick compiler gained nothing, again.

## Can it be late, or give way?

These ran on machines of 8 cores of their own. `chase.toml` was at half its rate with 48 hosts, and `crash.toml` its first three kills with 30 hosts. Each figure is one run.

| | 36 quiet hosts: CPU against 0.2.0's, and p99 in ms | `chase.toml`, p99 | `crash.toml`, p99 |
|---|---|---|---|
| 0.2.0 | 1; 11 | 962 | 724 |
| The quick compiler only | 0.63; 5.2 | 110, 450, 1,481 | 132 |
| Late, after 131,072 calls | About 0.68 for a quarter of an hour | 211 | |
| Early, in Linux's idle class | 0.51, 0.54; 4.4, 5.0 | 418, 739, 2,466, 3,334 | 115, 375 |

Late is harmless, but code that counts its calls is 7% slower meanwhile. The idle class has a worse fault: on a machine with other work, six hosts were declared down, probably since
a starved compiler held up its JVM's pauses. At the lowest ordinary priority none was, and `chase.toml`'s p99 was 784 beside 105. On a shared machine, `crash.toml` had 475 at that priority beside 98.

## The choice

**Late** (`jvm/host.cached`). A host runs for weeks, and the tail under hops and crashes comes before cost. The count follows the load, so a host that a crowd has come to is
optimised in seconds, and a quiet one after a quarter of an hour. The `warm-host` profile is gone.

The price is that **`sparse.toml`, which ends after 75 s, misses its 0.6**, at about 0.68. The later gain was measured only with the count lowered to 512 and 1,024, where a host took 0.73 to 0.77 of the quick compiler's CPU.
Early, at the lowest ordinary priority, should meet the bound as the idle class did. It is `experiments/speed/early-host-compiler.patch`.
Choosing between the two by hosts to a core would have meant drawing a line between two workloads.

With these flags as the default, on a shared machine, `chase.toml` had a p99 of 186 ms beside the quick compiler's 132. Another run, under far more outside load, had 10,772 ms and three elections.

A host without a start cache keeps to the quick compiler. Gathering its own profiles doubled its cost in the first 20 s, and added half in the next.

When 504 agents converged on one small host (`experiments/bare-host/converge.toml`), even quick-compiled code carried their 9,000 messages a second.
The longest wait on arrival was 272 ms, and p99 in each later second 6 to 17 ms. With the late compiler and a crowd that stayed for 40 s, on a shared machine, the longest wait was 441 ms, and that host had been optimised within 25 s.

## Why `chase.toml` had seemed worse than 0.2.0

At half its rate it fills 8 cores in either version, and starts cold. The backlog of the warm-up reaches 14 s and more, and p99 depends on whether it has cleared when measuring starts.
0.2.0 gave 962, 992 and 3,965 ms in this sitting, and the quick compiler 105 to 1,481. So two runs could not rank them. Servers did use more than 0.2.0's, 3.5 to 4.5 cores against 3.3 to 3.5.
