# A server rehearses before it leads

## The problem

A follower runs none of a leader's code, so a server that has never led a busy depot takes one over in the interpreter. On 100 servers such a handover
made about 8,500 messages late, which here means over 250 ms. The start cache holds profiles but no machine code, so [only running the code](cold-code.md) compiles it.

## The choice

A server that leads no depot, and follows one with 2,000 turns a second, runs a small cluster in its own process, once. That has three servers, three depots,
twelve hosts and 1,500 agents, which send, reply, hop and command. A depot changes its leader every 0.4 s. Five hosts die and return, and then a server dies.
The code is in `runtime/rehearsal`, and `--tuning rehearsalTurns=0` turns it off.

These are medians of five handovers to servers that had never led, in three alternating runs of `experiments/handover/run` at `4b1cb251a`.
[Cold successors](cold-successors.md) has the method, and the comparison with small real depots.

| | Off | **On** | A warm successor |
|---|---|---|---|
| Late messages | 1,654, 826, 1,062 | **2, 1, 0** | |
| Added to p99.9, ms | 331, 289, 308 | **81, 92, 82** | 69 to 89 |
| Servers' CPU a message afterwards, µs | 96, 90, 91 | 91, 82, 83 | |

So a rehearsed successor is as good as one that has led, and the hosts' code in its profiles showed no price.
The JVM's own log agrees, in a smaller run. During a rehearsal it optimised about 1,500 methods, and threw compiled code away about 180 times. In the first second of the real lead it optimised 19,
and threw one small method away.

## Keeping it apart

| Danger | What prevents it |
|---|---|
| Files, also after `kill -9` | There are none. Logs are `MemoryStorage`, and keys stay in memory |
| Strangers | It listens on the loopback address, and trusts only an authority whose key never leaves the process |
| The real links, budgets, counters, alerts and injected faults | Each private process has its own `Network`, `MemoryBudget` and hooks. The core has no mutable static state |
| The log, and `Halt` | Its threads are a `Sandbox`. They log nothing, and a bug in one ends only the rehearsal, for good |
| The JDK's thread for timeouts, which joins the group of its first user | The sandbox starts it from outside first |
| A full heap, which ends the JVM | It begins with 768 MiB free, and stops below 384. A server of 1 GiB never rehearses |
| Real work | It looks every 50 ms. It stops if the server leads a depot, if a member has no leader or is catching up, or if the server is short of CPU |
| The backlog after a recovery | It waits three times as long as the server's groups were out, up to 30 s. That is a guess, since a follower cannot see a backlog of timers |
| The planner, which would find the server slow | The server reports itself cold meanwhile. That needed no new field |

The prototype used real files. Shared memory would keep them off the disk, but they would outlast a kill, and a container has only 64 MB there, which restart evidence needs.
Two kinds of `Storage` in the profiles caused no deoptimisation at the takeover.

## The first version did not finish

It ran 10,000 turns a second, and stopped when an idle thread woke 10 ms late one time in ten. On 18 machines of 4 cores, through four black starts, 88 of 113 rehearsals
stopped as short of CPU, many within 3 s. Their own compilers made the waits, and each try began from nothing.

Now it runs 6,500 turns a second, and stops at 20 ms one time in four. The turns of tries that stop count toward the 100,000 that make a server warm.
Its threads also have a lower priority. These runs squeezed the server onto two cores of a shared machine:

| Nice | The real members' answers, p90, ms | Longest wait for a safepoint, ms | It lasts, s |
|---|---|---|---|
| 0 | 9, 10 | 15, 5 | 18, 17 |
| **10** | 5, 5, 5 | 12, 3, 13 | 19, 20, 21 |
| 19 | 3, 4 | 35, 22 | 19, 23 |

A safepoint holds up every real thread, so the lowest priority lost.

## On 100 servers

`worst-week.toml` ran once at `b8a685b99`, which also has a faster briefing, shorter gaps and a new planner. Of 91 rehearsals 72 finished, most in 15 to 20 s.
Nine stopped as short of CPU, eight for a recovery, and two for a lead. All but one were over 12 s before the warm-up ended.
After the black start at 246 s, the first finished at 279 s, and half by 292.

Outside the faults, ten takeovers by servers that had never led had a median of 32 late messages, against about 8,000 before. The worst three had 480, 1,056 and 2,048.
Seventeen by servers that had led had a median of 160.

## Half as long

These are three alternating runs of `experiments/handover/run` at `b8a685b99`. The machine withheld much time in the first, and some in three others.

| Turns | It lasts, s | Its CPU, s | Late messages | Added to p99.9, ms | The same for a warm successor |
|---|---|---|---|---|---|
| **110,000** | 19 to 24 | 17 to 21 | 34, 1, 2 | 174, 104, 137 | 150, 115, 95 |
| 55,000 | 11 to 16 | 10 to 13 | 0, 2, 0 | 114, 130, 115 | 107, 108, 119 |

One machine cannot tell them apart. The longer stays, since only it has run on a fleet, whose leaders have 69 peers and not five. `Understudy.TURNS_IN_A_SCENE` at 5,000 gives the shorter.

**The goal of 100 ms is missed here, by warm successors too.** Shorter gaps have since taken 30 to 40 ms off the calm p99.9, which the figure is counted from.

## What it costs

| | |
|---|---|
| Time | 17 to 21 s, from 3 s after the load begins |
| CPU | 16 to 21 s in its own threads. The first version's optimising and quick compilers took 11 s more, some of it for the real follower |
| Threads and open files | 90 and 325 while it runs, and none afterwards |
| Heap afterwards | None of its networks, hosts or logs survived a full collection. Until a mixed collection they are garbage in the old generation |
| Resident memory | 1,380 MiB against 480, with a heap of 2 GiB. The young generation grows to its limit, and a server gives no memory back. Leading a busy depot grows it too |
| Code cache | 24 MB in all, against 7 before the load |

The log's "in the compilers" is the JVM's figure. It counts their waits for a core, and the real follower's methods.

## How long it lasts

As long as the process, as far as was seen. The JVM drops unused code only when it unloads classes, and servers do not do that in concurrent collections.
A rehearsal left 92 optimised and 733 quickly compiled methods in `depot/leader`. After five minutes with 120 forced concurrent collections there were 94 and 731.
In another run, 21 full collections took none either. So a server rehearses only once.

## Not done

- A cluster with no more servers than depots never rehearses, since a restarted server there soon leads again. That handover is still cold.
- After a power cut every leader is cold, and mail would only wait for a rehearsal.
- Backups, spilled mail, full mailboxes, relays and holds are not rehearsed.
