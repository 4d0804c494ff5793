# Stuck, or only slow?

Earlier runs had shown goodput that stayed low after faults, a drain that did not finish, links cut with no fault, dormant agents, and
two hot agents that did not come to rest. A model tried each again after the fixes of 0.4.0. **Nothing stayed stuck once its cause had gone.**

Every run had 7 cores of a 32-core AMD EPYC guest, loopback, capped heaps (but for the first two) and no `hopmail prepare`. The guest's other cores were
crowded, with load averages of 20 to 190, and a compiler shared the 7 for parts of the runs marked †. So the times are poor ones, and say little of a quiet machine.

## `hopmail verify`

| Commit | Flags | Result |
|---|---|---|
| `ecbe2cbf` | `--overload --seed 1`, default districts | **Failed.** One hot agent had 871 messages left after two minutes, which were [reported as lost](bugs/operations/verify-takes-slow-for-lost.md) |
| `ecbe2cbf` | The same, a district for each host | **Failed** likewise, with 2,863 and 2,405 left |
| `e528173a` | `--overload --seed 1`, default districts | **Failed** "Faults cost only time" alone: the hot agents came to rest after about 175 s. The other 24 lines held, with 6.2 million flood messages |
| `e528173a` | `--seed 5`, default districts | Every promise held |
| `e528173a` | The same, a district for each host | **Failed** "Faults cost only time": the hot agents were slow, and came to rest later. It also raised [two false alarms](#a-read-and-another-hosts-command) |
| `c82deb7` (0.3.0) † | `--seed 5`, default districts, on the same cores as the next | **Failed.** Removing a server took 147 s, of 120 allowed |
| `ecbe2cbf` † | The same, patched to wait longer and print the hot agents' mailboxes | **Failed** likewise, at 162 s. It was stopped with no verdict |

In the last two, one depot's new member caught up only 22 and 40 s after the load had ended. Why that depot took so much longer than the
other was not traced. With 7 cores to itself a removal took 10 to 15 s, floods and all. When it gives up, the check leaves that episode's hosts cut
off, so unknown outcomes on them could not be resolved, and the patched run could not end.

### The hot agents were slow

Each is asked to hop ten times a second, and its state grows by about 300 bytes with every turn. Under load it made 0.5 to 5 hops a second, so its mailbox
grew throughout. With the load gone it made about 10, carrying 1 to 2.5 MB each time. From 15 s after the first run's load, neither went 3 s without a turn.

The crowded run of seed 5 shows the same. Both mailboxes were worked off, and were empty 209 s after the load:

| Seconds after the load | 4 | 56 | 117 | 178 | 209 |
|---|---|---|---|---|---|
| Messages waiting for the first | 4,962 | 4,646 | 3,481 | 2,204 | 0 |

The earlier failure of that seed on 4 cores left no evidence, so this is a like run, and no proof about that one.

**0.3.0 had no such backlog.** Beside that run, its hot agents made 112 and 118 hops, since a later request replaced a waiting one. With the fixes they made
1,195 and 1,139. The likely causes are that a host now [waits to hear of each hop](bugs/operations/poison-behind-hops-ends-every-host.md), and that
[a second errand no longer cancels the first](bugs/commands/second-errand-cancels-first.md). They were not told apart. So `verify` needs more
or faster cores than it did. Its limits and its load were left as they are.

### A read and another host's command

Two reads at host-0 were said to have passed earlier commands. Those were for the device of the same name at host-2, which is another device, and
reads keep their order only with their own. The check of commands' order tells hosts apart, and that of reads now does too.

The two commands had no deadline, were recorded just after a hop to host-2 had failed, and acted there 95 and 100 s later. That is the right device,
but the manual says that such a command is refused. The logs show an unknown outcome on that device for most of that time, so they probably waited behind it until the agent happened to be there.
That [could happen, and is fixed](bugs/commands/queued-command-outlives-failed-hop.md).

### Goodput follows the restarted server

| Run | Floods' rate after the faults, as a share of before | The last server to restart took its first depot back after |
|---|---|---|
| First | 41, 48 and 51%, in windows of 5 s | Not looked at |
| Second | 34 to 43% for 29 s, then 60% | 52 s, as the window of 60% began |
| Third | 29 to 39% for 39 s, then 50 and 63% | 58 s, in the window of 50% |

Until then that server is still catching up, and two servers lead every depot. The check stops measuring at half, so no run shows how much more comes back, or
what the witnesses' growth costs. In the bench, whose agents keep their size, latency was back to normal once the backlog had gone.

## The bench

All are of `ecbe2cbf`, but for the last. **The five checks held in every run.** Bold misses its bound, and times are in ms.

| Workload | `--rate-scale` | Checked, millions | Bounds | Elections, links cut |
|---|---|---|---|---|
| `crash.toml` † | 0.5 | 1.3 | Recovery 612 and 2,497. p99 **208** for bystanders, and **169** at the end | 24, 1,059 |
| `servers.toml` † | 0.2 | 2.3 | Recovery **29,049** and **15,426**. p99 **20,349** at the end. It settled in 23 s | 61, 3,146 |
| `chase.toml` | 0.5 | 1.0 | Hot agents: p99 **286**, worst 754, **0.846** of hops. Others' p99 **194** | 1, 64 |
| `storm.toml` †, 3 servers | 0.1 | 2.1 | Drain **unfinished**, **0.769** of hops, the surge's p99 **32,883** | 1, 28 |
| `experiments/overload/uneven.toml` | 0.5 | 2.2 | p99 **293** and **295** | 0, 0 |
| `experiments/overload/drain.toml`, 3 servers | 1 | 1.5 | 7,981 agents drained in 29,622. p99 64 at the end | 6, 875 |
| A first try at that: 120 hosts, and three times the burst | 1 | 3.8 | 8,019 drained in 35,095. p99 **32,506** at the end, since the backlog outlasted the run | 7, 953 |
| `storm.toml` † on `e528173a`, for 170 s, with its drain never undone | 0.1 | 4.0 | All 40,179 drained in **61,800**. 0.987 of hops, the surge's p99 **29,835** | 0, 0 |

`--rate-scale` leaves hops as they are, and the 3,000 and 6,500 a second
of `servers.toml` and `storm.toml` were all that these cores could make, or more.

- **Drains.** `fleet-1000.toml` undoes its drain after 10 s, and `storm.toml` after 20. One that is slower than that can never finish. Each drain that was left in force did.
- **"39,510 of 39,511 left"**, in an earlier run of `storm.toml`, is no agent left behind: that would have made the time `never`. The two counts have different sources, a census
  before the drain and the trace, and differed by 9 in one run here.
- **Links.** The flood that had cut ten links cut none. In the two runs with no fault that cut some, a depot had changed its leader. A member closes a link that stays
  unanswered for 4 s, as one to a former leader may, and dials again when it needs it. The cuts were not traced one by one. No run ended with a host down or mail waiting.
- **Dormant agents.** The fifth check needs every agent to reach the end of its schedule. It held after backlogs of up to 2.4 million messages.

## On the last code of 0.4.0

Of `3ca453e9`, on 12 cores each, `hopmail verify` held every promise in both layouts (seed 205102). With `--overload` (seed 100534) its first layout **failed** "Faults cost only time" twice, and
every other line held. Its second layout was stopped for lack of time.

The bench ran at `a7c85160` on 8 cores of a busy machine. The five checks held in every run, and each missed a bound.

| Workload | `--rate-scale` | Missed |
|---|---|---|
| `crash.toml` | 0.5 | Bystanders' p99, at 34.8 ms |
| `chase.toml` | 0.5 | p99, at 128 ms for hot agents and 96 for the others |
| `servers.toml` | 0.2 | A recovery, at 1,062 ms, and p99 at the end, at 3,250 ms |
| `storm.toml` | 0.1 | The drain, which was unfinished; a slowdown of 2.06; the surge's p99, at 1,349 ms |

## The check's own load grew

These are single runs of `hopmail verify --overload --seed 11`, in the default layout, on 7 cores that other work shared in part.

| Build and faults | Floods' rate afterwards | Backup | Hot agents at rest in time |
|---|---|---|---|
| `66fe11f2`, every fault | 23 to 31% for a minute | Timed out | No, with histories of 4.7 MB at the end |
| `66fe11f2`, faults of clocks and hosts only | 35, 41, 57% | Timed out | Stopped before that |
| Witnesses forget what the check has copied, and backups read more at a time. Every fault | 25, 31, 64% | Timed out | No, with states of 0.8 and 1 MB |
| The same with the second compiler, and seed 12 | 54% | Timed out | No |

So goodput fell with no server stopped. Each hop carried a witness's whole history, and after 200 s a server wrote 90 MB a second. Under `--overload` the check now copies each witness's steps every 5 s.
A hot agent hears of that late, behind its backlog, and is still asked to hop faster than it can.

The first run also called seven expiries early. Of the five that it printed, four were commands that had waited through a blackout, which the judge did not know of, and one [was a read](bugs/commands/follower-takes-a-stopped-clock.md).
The last two broke only "Faults cost only time". The third's backup ran in a JVM without the second compiler, which ciphers and checksums need. `verify` now has it, but the depots' copies still kept starting again. In a fifth, shorter run, each got about 20 MB a second, with one read of 5 MiB under way, and stayed about 2,000 entries behind until its member dropped them. Reads that overlap were not tried.

In the first and third, under the floods, an added server that was killed meanwhile had its share in about 36 s, and was removed in under 11 s.

## A hop waits for a backlog

Each hop copies the mailbox through two logs, so an agent that hops for every few messages gets slower the further behind it is.

| Option | Verdict |
|---|---|
| Leave the mail behind, and forward it | It needs a second mailbox for each agent, and an order between the two |
| Refuse mail sooner | The agent would still hop as fast as it can, with a full mailbox |
| **Hold its hop until it has worked off what it brought** | A later request has always replaced a hop that waits, so it needs no new rule for agents. It applies from 128 messages, for at most 5 s |

In `RestlessAgentsTest`, 3,001 messages each ask for a hop. In three simulated seconds the agent handled 467 before, and 842 with the hold alone, since its host still waited a commit's time behind each request.
With the host told how far it may run, it handles all, in under ten hops. A command for the destination ends the hold, since it must act there, so the host [stops at a hop that follows any effect](bugs/operations/backlog-outruns-blame.md) until that has committed.

A backup now also [takes its cut when a copy is outrun](backup-cuts.md#smaller-decisions). These are single runs of `hopmail verify --seed 11` with both changes, in the default layout, on three cores of a busy machine. The old code was not run beside them.

| Flags | Faults | Backup | At rest after | Result |
|---|---|---|---|---|
| `--group-size 4` | All | Not reached | Not reached | Stopped after 15 minutes, with no verdict. The episode of the old disk alone took 257 s |
| `--group-size 4` | Eight kinds, none of disks, power cuts of servers or membership | 30 s | About 100 s | **Failed**, since no listing was answered, which leaves that line unchecked. The other 23 held |
| `--overload` | Isolation, clocks and pauses | About 23 s | About 40 s | Every promise held |
