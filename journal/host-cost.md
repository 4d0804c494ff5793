# What a host costs

**The problem.** Hosts are four fifths of a fleet's CPU. At 80 messages a second, 0.2.0's spent 600 to 700 µs on each.

All figures are from six cores of a busy virtual machine, shared by three servers and twelve hosts
(`experiments/bare-host/sparse-12.toml`). "ms" is a host's CPU time in each second. Flags were compared in one cluster,
three hosts for each. Differences under a tenth are noise, and tails say little.

## Where it went

A host woke 200 times a second: 131 for mail and timers, 50 for the lookout on blocked handlers, and the rest for beats,
their answers and ticks. The kernel was only a fifth of its time, and no Java method was over 3%. That fits caches
that are cold at each wake-up, so that the cost is the amount of code touched.

`experiments/bare-host/BareHost.java` has the same packets, TLS and wake-ups, and nothing else.

| ms, without the compilers | Quick compiler only, as in 0.2.0 | Optimising compiler |
|---|---|---|
| Bare, on Netty's pipeline | 26 to 28 | 14 to 15 |
| Bare, driving the TLS engine directly | 17 to 19 | 13 |
| 0.2.0's host | 43 to 53 | 24 to 29 |

So the compiler is the largest lever. Once it is used, a transport without Netty's pipeline would save under 2 ms, and
none was built.

## The changes

| Change | Gain by itself |
|---|---|
| The optimising compiler, after 300 calls | About 40% of the host's thread. It costs 20 MiB, 1 s more CPU to start, and about 3 s in the first minute |
| The lookout sleeps 50 ms, not 20, while no handler runs | 1.5 ms. The first handler to block holds up its host for up to 70 ms, not 40 |
| Followers answer one beat in three, and beats share a wake-up with the check on handlers | 6 wake-ups and 3 packets a second, by count. Silence is judged as before |
| A turn leaves in the burst that ran it | One `epoll_wait` of the four system calls for a message. Lost in the noise |
| Actions are encoded as they are made, and a job needs no future or hash set | A busy host allocates 1,240 B a message, not 1,880, besides 1,500 in the bench's handler. Its CPU did not fall: 16.8 µs against 15.4, in one run each at 17,000 messages a second |
| No stretching of a busy host's pace with the machine's load | Nothing lost: 164 ms without it and 167 with it, at 5,000 messages a second |

| Two alternating rounds, 45 to 75 s after the start | 0.2.0 | Now |
|---|---|---|
| A host's cores | 0.055, 0.059 | 0.036, 0.039 |
| Times the bare program beside it | 3.1, 3.2 | 1.7, 1.8 |
| Wake-ups a second | 204, 199 | 169, 169 |
| p50, ms | 7.1, 8.4 | 5.2, 6.2 |
| p99, ms | 39, 15 | 37, 18 |
| Starting the cluster, s | 7.8, 5.3 | 8.4, 9.3 |

That is 0.65 of 0.2.0's CPU, where 0.6 was wanted. The compilers still took 3 ms then.

## When agents converge

In `experiments/bare-host/converge.toml`, 504 agents hop to one small host at once, and exchange 9,000 messages a second.
No profile was chosen, and all five checks held. Each row is one run, in which the six cores were saturated by the arrival.

| Host | p50 and p99 in a later second, ms | Longest wait on arrival, s |
|---|---|---|
| 0.2.0 | 8.7, 24 | 0.6 |
| Now, with the quick compiler only | 6.0, 12 | 0.8 |
| **Now** | 5.1, 10 | 2.5 |
| Now, with all thresholds scaled by 0.05 and the start cache's profiles | 4.3, 7.8 | 1.0 |

The arrival is worse than it was, probably since twelve hosts compile the code for hops at once. Hosts with cores of their own were not measured.

## Why the optimising compiler is off by default

The figures marked "now" above have it on. On machines of 8 cores shared by all processes, its first minutes cost far more
than its gain was worth, since the tail under hops and crashes comes before cost. Each figure is a run's p99 in ms.

| Workload | 0.2.0 | Quick compiler only | With the optimising compiler |
|---|---|---|---|
| `chase.toml` at half its rate, 48 hosts | 107, 190 | 404, 547 | 6,230, 20,726 |
| The first minute of `crash.toml`, 30 hosts | 68, 120 | 77, 87 | 4,694, 11,141 |

With it, 5,000 hosts on 75 machines started in 73 and 89 s against 42, and saturated those machines for two minutes. Once warm
they used about 0.033 cores each, against 0.050. It has [since been turned on, late](host-compiler.md).

## Heavy turns

Beside eight agents that each rewrote 2 MiB, a bystander fired 2 of its 100 timers, since one heavy turn filled its host's
windows. Turns over 64 KiB now count only against agents whose last turn was heavy, and it fires at least 90 (`HeavyTurnsTest`).

## What failed

| Idea | Result |
|---|---|
| Scaling all the compilers' thresholds by 0.05 | 24 ms against 28, but twice the compiling later on, and 3.4 s of CPU to start against 2.3 |
| The same with the usual inlining | No faster, and 5 s more compiling |
| The start cache's profiles, with the chosen thresholds | 41 ms against 27 |
| No quick compiler at all | 32 ms |
| Compiler threads at a low priority | On saturated cores, p99 while warming up was 375 to 970 ms, against 90 to 455 |
| More inlining in the quick compiler; a young generation of 1 or 2 MiB; compiling without traps | No gain |
| Reading a burst's agents ahead, as a depot does (`experiments/speed/host-read-ahead.patch`) | No gain above the noise, at 27,000 messages a second for each host |

One turn object is not reused, since a handler that had kept it could not be told from the next. It is about 100 B.
