# The other interfaces, against 0.2.0

**The problem.** The bench times mail between agents. Nothing had timed sends from outside, reads or a large agent's hop since 0.1.0.

## Method

```sh
experiments/interfaces/run BUILD 7400
```

It starts `hopmail up` (three servers and six hosts, with start caches) and deploys an agent that counts and answers its mail.
One program then drives the Java client and the HTTP API. Each case runs for a second to warm up and is timed for two, and ends
by checking its agents' counts. So **the cluster is under a minute old and still compiling**: batches from 16 callers reached
124,000 messages a second after six seconds of them, on a faster machine.

Commit `2374385` and 0.2.0 ran alternately, three times each, on an 8-core virtual machine of their own. Cells are the median and range of the three runs.

| One caller, median ms | 0.2.0 | Now |
|---|---|---|
| Java: send 100 B | 2.3 (2.2-3.6) | 1.7 (1.2-1.7) |
| Java: send 100 B, and its reply | 5.6 (5.5-6.8) | 2.6 (2.5-2.7) |
| Java: send 1 MiB, and its reply | 28 (25-30) | **64** (62-64) |
| Java: read 4 KiB | 2.2 (2.2-2.3) | 0.71 (0.70-0.71) |
| Java: read 16 MiB | 27 (27-29) | **37** (37-46) |
| HTTP: send 100 B | 4.3 (4.3-4.7) | 3.4 (3.1-3.5) |
| HTTP: a batch of 256 | 7.3 (6.7-8.3) | 8.3 (7.8-8.5) |
| HTTP: send 1 MiB | 21 (21-21) | 20 (17-24) |
| HTTP: read 4 KiB | 3.1 (2.5-3.4) | 2.1 (1.5-2.6) |
| HTTP: read 16 MiB | 189 (177-209) | 176 (165-185) |
| A 4 KiB agent moves to another district, and answers there | 16 (14-17) | 10 (10-11) |
| A 16 MiB agent does | 629 (620-657) | 256 (161-296) |

| 16 callers, thousands of messages a second | 0.2.0 | Now |
|---|---|---|
| Java: 256 at once | 41 (34-47) | 45 (38-59) |
| HTTP: one to a request | 0.98 (0.88-1.1) | 1.2 (0.97-1.3) |
| HTTP: batches of 256 | 29 (27-34) | **23** (23-33) |

## What was fixed

| Fault | Change | Gain by itself |
|---|---|---|
| A large agent was loaded at a fixed 350 Mbit/s, [to keep queues short](scale.md#one-large-agent-stalled-a-server) | The host says when it has taken a piece. If it has taken all that were sent, the next goes at once, which lengthens no queue | The 16 MiB hop above. It was 577 and 639 ms before, on a machine where 0.2.0 took 491 and 507 |
| Each outside message's turn scanned its lane's 256 slots twice | A binary search, and no second scan until replies near their cap | The scans were 26% of depots' threads under batches. The cold rates above do not show it |

## What is left

In a profile of the 1 MiB case, mapping fresh heap was 54% of all CPU. Such a message makes three arrays that each take a
whole region of the collector's. Whether that accounts for the loss against 0.2.0 was not shown.
