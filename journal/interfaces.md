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

# Python, webhooks and the command line, against 0.6.0

**The problem.** Python sent 246 messages a second to many agents, a webhook command cost 950 µs, and a command took 600 to 900 ms to start.

`experiments/interfaces/tools BUILD` ran 0.6.0 and this release alternately, three times each, both after `hopmail prepare`. Three servers, two hosts and the caller shared three cores of a crowded machine.
Everything there was about twice as slow as where those first figures were taken, so compare CPU time too. [The manual has the tables](../docs/measurements/performance.md#python-webhooks-and-the-command-line).

## Python's sends to many agents

Each message was a request, and waited for its own commit. So were each lane's opening and closing.

| Option | Verdict |
|---|---|
| Threads in the client | Not built. A request costs the client 0.8 to 1 ms of CPU, so one interpreter stops near 1,000 a second |
| Sending as a source | It exists, but needs positions from the caller, and has no replies or fencing |
| Routes for many lanes | Taken. They run the code of the routes for one lane, so numbers, repeats and fencing are unchanged |

By itself, the route for sending took the median from 222 to 14,000 a second. That for opening took first messages from 89 to 4,200, and that for closing from 436 to 30,000.
Servers now spend about 90 µs on a message and Python 27, so the cluster is the limit.

If a request is refused as a whole, the client goes on one lane at a time. That finds the one bad message, and also serves a gateway of 0.6.0.

## Webhooks' connections

A request that meets a closing connection looks just like one whose answer was lost.

| Option | Verdict |
|---|---|
| Always reuse | An endpoint that closes after each answer without saying so would turn commands that were never sent into unknown ones |
| Reuse if the endpoint stores ids | If it has gone meanwhile, "not sent" still becomes "may have acted" |
| Reuse for a time that the user declares | Taken, as `keep_alive_ms`. The time counts from the last request and not from its answer, so that a paused host cannot stretch it |

**The goal of a third was missed.** By itself, reuse took a warm host from 316 to 286 µs a command (medians of three), and the endpoint from 203 to 67. It was not timed under TLS, where it saves a handshake.
The wrong guess was that connections were most of the cost. A cold host's first 5,000 commands cost 570 to 880 µs each with or without reuse, and later ones 240 to 450.
In a profile of those later ones, when many connections were still being opened, compilers had 17% of the host, collections 15%, and the webhook's thread 39%. No other part had over 8%.

## A command's start

A trace of `hopmail status` with a start cache took 650 ms. About 150 went to the JVM and its cache, 55 to checking a signed jar, 90 to picocli, 55 to Jackson, 60 to the curve's tables, 85 to Netty and TLS, and 130 to the calls.
Picocli's classes are in no cache, probably because their format is too old.

| `hopmail agents`, medians of five alternating runs | Wall, ms | CPU, ms |
|---|--:|--:|
| 0.6.0 | 1,544 | 1,864 |
| With libraries initialised on other cores | 1,369 | 1,993 |
| 0.6.0 after `hopmail prepare` | 918 | 1,231 |
| With libraries initialised on other cores | 787 | 1,356 |
| With a start cache of their own for commands too | 827 | 1,334 |

**The goal of 300 ms was missed here,** and no quiet machine was tried. The commands' own cache seemed to halve the time in one run, which was only a quiet minute. Beside the hosts' cache it gained nothing, so it was
taken out again (`experiments/interfaces/command-cache.patch`). The signed jar was Bouncy Castle's, which every process checked since sign-on had been added, for one `catch` clause. 0.6.0 did not have that cost.

What is left is mostly libraries' initialisers, which the JDK's cache does not hold. Removing them takes a native image, or a process that stays.

## The rest

These are single runs of this release. None grew with its input, so none was changed.

| Over HTTP or in Python, median ms | With a few holds and grants | With 500 of each |
|---|--:|--:|
| Place a hold, until it is in force | 117 | 107 |
| List holds | 62 | 66 |
| Grant a right, with a new TLS connection | 101 | 72 |
| List grants; read the audit feed; list approvals | 7; 7; 6 | 6; 6; 4 |

Calls about holds look at their answers every 50 ms, which is nearly all of their time.

A Java `Sender` reached 68,000 new agents at once at 13,400 and 17,800 a second, for 19 and 15 µs each on the client's thread. An earlier sighting of 200 µs did not recur on this small cluster.
One untested suspect is `Lines.closeSurplus`, which scans all pending calls every 10 ms while a client has more links than its share.

Sign-on, the spool and IEC 104 were not timed.
