# The compilers in a failure

## The problem

A killed leader, a dead host and a power cut all took seconds longer than their work. `experiments/recovery/timeline` prints which threads have the
cores in each second after a fault. On 8 cores, at commit `bd02d13`:

| Fault | The optimising compiler's share of the machine |
|---|---|
| A host with 25,000 agents is killed | 3 to 4 cores for 4 s. The depots had 1.5 |
| A leader is killed | 2.9 cores in the first second, and 1.4 in the next |
| A power cut | About 55 of the 95 core-seconds until the last probe's answer |

There are two causes. Compiled code leaves out each path that has not been taken, and a failure takes many at once, so the busiest code is thrown away. And with a
start cache the JVM optimises every method that was optimised in the rehearsal, after only 2,048 calls. That includes the code that starts a process.

## Method

Each run had a machine of 8 cores to itself, and a column is one machine. Machines differ by up to half, and a repeat by a fifth, so single runs rank only
large steps. The workloads were scaled down:

| Column | Workload |
|---|---|
| Power cut | `power-cut.toml` with 6 hosts and 8,000 agents, at a quarter of the rate. Recovery includes 3 s without power |
| Host | `host-kill.toml`, shortened |
| Leader | `peak-kill.toml` with 8 hosts and 48,000 agents, at 50,000 messages a second. The figure is the worst wait |
| Saturated | `chains.toml` with 50,000 agents, offered 432,000 a second from a cold start, and measured from 17 to 25 s. These runs were not let settle |

## Options

Times are in seconds. The first round was on `bd02d13`.

| | Power cut | Host | Host | Leader | Leader |
|---|---|---|---|---|---|
| 0.2.0 | 15.8 | 5.2 | | 0.48 | |
| No change | 17.9 | 7.4 | 5.1 | 1.63 | 20.3 |
| No path left out (`PerMethodTrapLimit=0`) | | 4.0 | | | |
| Faults in the rehearsal | 16.5 | 6.3 | | | |
| Both | | | | 1.83 | |
| The rehearsal, and less inlining | | | 3.1 | | |
| All three | 17.6 | | 2.7 | 0.65 | 5.2 |
| All three, and the cache's profiles ignored | 14.1 | | 3.0 | | 0.98 |
| All three, and one optimising thread | 12.2 | | 3.1 | | |

With no optimising compiler at all, a power cut took 10.4 s beside 14.5 on a shared machine, and the second leader's column had 4.7 s. So a start wants that
compiler late, and a busy server wants it soon. The number of calls after which cached methods are optimised does both, since it follows the load. The second round
had all three changes:

| Calls | Power cut | Host | Leader | Saturated, thousands a second |
|---|---|---|---|---|
| 2,048, with paths left out and full inlining | | | | 167, 179, 150, 185 |
| 2,048 | 14.5, 15.5 | 3.3 | 1.09 | 222, 202, 179, 208, 211 |
| **16,384, for servers** | 11.2 | 3.7 | 0.72 | 212, 216 |
| **65,536, for large hosts** | 10.8 | 4.1, 3.8 | 0.51 | 232, 255, 235 |
| 262,144 | 11.2 | | | |

Each row set both kinds of process. The last column is of three machines. A rescue calls its code 25,000 times, so servers keep the lower number.

On a machine where the rehearsal without faults gave 14.2 and 13.4 s, the one with them gave 12.7 and 9.4. That build also had the [direct reads](takeover.md#reading-the-log-back).

## Leaving no path out costs too much

It also keeps the flat state's views from being optimised away. So a method now stops guessing after its first wrong guess, which the rehearsal often makes. These runs had full inlining, and shared their machine.

| `PerMethodTrapLimit` | A leader's own code, ns a message | A follower's | Host | Leader |
|---|---|---|---|---|
| 100, the JVM's | 4,213, 4,891 | 1,422, 1,639 | 4.9 | 1.14 |
| **1** | 4,675, 4,970 | 1,665, 1,662 | 3.4 | 0.73 |
| 0 | 5,375, 5,263 | 1,849, 1,792 | 3.3 | |

The first two columns are from `experiments/leader/Leaders.java`. So a limit of 1 costs the depots' own code about 7%.

## Inlining, out and in again

One noisy pair of runs had a server allocate 3,392 B a message with less inlining, and 1,791 without, so the limits were taken out. Their snapshots had differed too. Measured apart from those,
the limits cost the depots' own code 3 to 5%, and 60 B a replica. Without them the compiler kept three cores for 20 s after each start. The third round was on `fa1b4fe`:

| Inlining, and `PerMethodTrapLimit` | Power cut | Host | Host | Leader | Leader |
|---|---|---|---|---|---|
| 0.2.0 | 21.0 | | | | |
| Full, 100 | 17.5 | 3.8 | 3.3 | 36 | 0.92 |
| Full, 1 | 19.1 | 3.6 | 4.6 | 22 | 2.45 |
| Full, 0 | 18.0 | 3.3 | 2.8 | 16 | 1.37 |
| **Less, 1** | | 2.2 | 2.2 | | |

The first leader's column never got over its cold start. So the limits are back. This round shows no clear gain from a trap limit of 1, and less inlining with the JVM's own limit was not run in it.

## Where it ended

These runs alternated on 8 cores of a machine whose load was twice its cores.

| | `1e82f36` | 0.2.0 |
|---|---|---|
| Power cut | 13.5, 16.9 | 19.6 |
| Host | 2.5 | 4.6 |
| Leader: the worst wait at the kill, the restart and the hand-back | 1.3, 0.6, 1.6 | |

The last run was still 2 s behind from its cold start when the kill came. So no target is met on 8 cores, and a power cut is far from halved. The compilers still take about a third of it.

## What failed

- `CompilerThreadPriority` does nothing on Linux without `ThreadPriorityPolicy=1`, which changes other threads too. It would also slow the quick compiler, and a process
  cannot raise a priority again, so a saturated server would stay cold. It was not measured.
- Fewer compiler threads help on 8 cores, and [did harm on 32](returning-server.md#four-compilers). Their number is still the JVM's choice.
