# Handing back, and coming back from a power cut

## The problem

In five of six runs of `peak-kill.toml` the worst wait came with the killed server's return, not its death. And a power cut of
everything took 9 to 17 s to recover from.

All real runs here shared a machine whose load was two to five times its cores. Their times rank nothing. The choices rest on
the [finite simulator](finite-capacity.md), which has no compiler, and on counts of CPU time.

## Handing a depot back

`HandoverTest` kills a server at 70% of the simulated peak and restarts it. These are the seconds in which it gets its groups back. The usual p99 is 18 ms.

| | Agents loaded again | Home lookups | Letters sent again | p99 of the worst second, ms |
|---|---|---|---|---|
| Hand over at once | 15 | 205 | 22 | 150 |
| Send the hints first | 18 | 6 | 24 | 34 |
| Let turns in flight commit | 0 | 230 | 25 | 181 |
| **Both** | 0 | 2 | 16 | 31 |

The wrong guess was that lost turns cost most. Hints did. Resting the hosts is kept because a reload costs an agent's whole state, which is tiny in the simulator.

Hosts are rested by a pulse with an empty window, which another pulse undoes. Starting a new session would also stop them, but a
handover that failed would then need a second session within one term. Unanswered mail is not waited for: there is little, unless the depot is behind,
and then the return is put off by up to 20 s. The heir of a killed leader still starts with no hints.

Two changes to a new leader were not measured by themselves. It answers hosts' offers 4,096 agents at a time, where it had done all in one burst. And it
repeats its agents' reports to their homes at 3,200 a second, not 25,600.

## A budget for replay

A follower's replay had rested whenever the machine was over 70% busy, and otherwise all of a server's groups replayed at once. Now they share one
thread's time (`log/ReplayBudget`). None goes slower than twice its log's rate, or it might never catch up. A leader's replay is charged and never
rests, so after a power cut the followers give way to it. Each step is read while the last is applied. Neither gain was measured by itself.

## Where a power cut's seconds go

One run had `servers.toml`'s load at 0.15 of its rate, on 6 hosts with 9,600 agents. It recovered in 22 s, 3 of them without power.

| Until | Seconds | CPU of three servers so far, s | Of that, compiling |
|---|---|---|---|
| All listen; reading the log took 0.7 s | 8 | 8 | 3.8 |
| The roster has a leader | 10.5 | 16 | 7.4 |
| All depots have replayed | 15.5 | 39 | 20 |
| The last probe is answered | 22 | 68 | 37 |

The hosts took 26 s of CPU, and 15 of those to compile. So over half of a recovery is the compilers', and the depots' own threads have a fifth of
the servers' share. A process's main thread takes 0.5 to 0.7 s, and no part of that stands out. In the simulator, every group leads within 0.2 s of the power's return.

One constant did wait. Homes have little to replay, so they lead first, and pass clients' calls on to depots with no leader. Those calls are lost, and a
client asks after 500 a second, each up to 2 s apart. A home now tells its clients when a depot has a new leader. `PowerCutTest` has 3,000 calls waiting:

| The three depots become ready | Last answer after the last depot, ms: before | After |
|---|---|---|
| Together | 3,337 | 1,703 |
| 0.5 s apart | 1,609 | 992 |
| 1.5 s apart | 4,030 | 593 |

The old times depend on where the client's waits happen to fall: with the depots ready together a second later, it was 969 ms.

## Against 0.2.0

The builds ran alternately, on 6 hosts with 9,600 agents. All five checks held. The machine's load average is in brackets.

| | `21b9211` | 0.2.0 |
|---|---|---|
| Worst wait through a kill and the return, at 4,800 messages a second, ms | 1,057 (122); 460 (80) | 833 (90); 804 (115) |
| Recovery from that kill, ms | 1,116; 400 | 247; 878 |
| Recovery from a power cut, s | 34 (124); 40 (174) | 27 (108); 34 (139) |
| Servers' CPU until then, s | 66; 64 | 62; 66 |

They show no gain: each pair is ordered by the load. Neither goal is shown to be met.

One more run gave the servers the hosts' limits on inlining. It took 24 s at a load of 98, and 41 s of the servers' CPU, with 15 in the optimising
compiler against 26 to 29 above. Its cost in a steady state was not measured, so it was not adopted.
