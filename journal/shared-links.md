# Links that a server's groups share

## The problem

With `--district-size 1`, 60,000 messages a second took 18 server cores, against 6 in the default layout. Each pair of leaders had a
socket, so nearly every message was a packet: 254,000 a second. A profile put 46% of the servers' time into sockets, TLS and wake-ups.
[A slower pace](drain-pace.md) had saved nothing, since it cannot merge packets that go to different sockets.

## Options

Single shortened runs, on a shared 32-core machine that was at its slowest. The first three figures are of `kills.toml`'s load without its
kills. The last two are of `storm.toml`'s drain at 0.4 of its rate. Times are in ms.

| Option | Packets a second | Servers' cores | p99 | Drain run: p99 | `locate`'s p99 before, and in it |
|---|---|---|---|---|---|
| A socket for each pair of members | 254,000 | 18.1 | 64 | 203 | 106, 181 |
| The same, leaders paced at 3 ms | 200,000 | 18.2 | 103 | | |
| One link for each pair of servers | 188,000 | 16.5 | 30 | 191 | 77, 159 |
| The same, with the logs' frames on it too | 86,000 | 15.7 | 30 | | |
| One link, and a pace of 2.5 ms (2 in the drain run) that timers cannot cut short | 116,000 | 14.1 | 30 | 46 | 29, 47 |
| The same, with the logs' frames on it too | 71,000 | 12.5 | 43 | 60 | 38, 56 |
| **One link, and a pace that follows the machine's load** | | | | 46 | 28, 39 |

Neither change does much alone. With one link the leaders got through their bursts sooner, and spent the gain on more of them.

## The choice

Frames between groups go through the server's `Exchange`, and the logs keep their own sockets: a commit would otherwise pass four more
threads, and all of a server's replication would meet in one. The loser is `experiments/speed/logs-on-trunks.patch`.

A depot's leader stretches its pace from 1 ms at half load to 2.5 ms at 80%, and only until a burst has 64 frames. So a leader of
`steady.toml`, whose bursts are full, is not slowed. The stretch is gradual, since a step at one load would fall inside a drain.

The change then ran alternately with `ac40eeb`, three times each, with district size 1. Each workload had a 32-core machine of its own, and
the five checks held in every run. These are medians and ranges.

| | Commit | Before | After |
|---|---|---|---|
| `kills.toml`: the worst recovery, ms | `6d2eabe` | 1,061 (1,007-1,737) | 586 (482-613) |
| Its p99, ms; servers' cores | | 251; 18.5 | 115; 14.6 |
| `storm.toml` at half the rate: p50, ms | `3eb0e17` | 70 (40-93) | 19 (15-22) |
| Its `locate`'s p99 before the drain, and in it, by seed | | 192, 256; 193, 196; 219, 452 | 68, 64; 49, 105; 24, 1,103 |
| Its drain, ms | | 4,628; 4,620; 5,911 | 4,309; 4,358; 5,554 |
| `chase.toml`: other agents' p99, ms | `416c80b` | 49 (33-154) | 20 (19-65) |

The first workload includes [fetching before a replay](returning-server.md#the-stall-through-two-kills). The storm's machine lost up to four
cores to its neighbours, so its tails say little. In the default layout, `servers.toml` did not change beyond its spread: the worst
recovery from a kill was 606 (513-1,103) ms before and 683 (432-742) after.

Small deployments pay a little for the extra threads. One run of `sparse.toml` each gave a p99 of 8.1 before and 8.5 after. On `chains.toml`
the old build had 12.2, 11.2, 16.1 and 19.3, and the new 30.7, 13.0, 14.6 and 12.0, as the machine's speed drifted. An unpaced exchange
gained nothing there. None of this has run on the fleet, where a server has one depot's leader and so little to share.

One doubt was left. In the default layout at half the rate, with builds running beside it, a drain raised `locate`'s p99 2.0 to 3.4 times. Older
code did as badly on a busy day, but a pace that stretches as the drain loads the machine may add to it. That was not measured by itself.
With [a gentler stretch](backlog.md#the-choice) and nothing running beside it, the ratio was 1.6 in three runs.

## What failed

The first version had one link. A test sent 3 MiB of one group's parcels through a 10 Mbit/s proxy, and another group's
round trip went from 4 ms to 2.5 s. Parcels and bulky letters now have a second link. There they still wait for each other, and a
pair of groups that has sent a bulky letter waits with them for 10 s. It also found that a link used in one direction was taken for dead,
and that nobody heard of a member that had stopped.

## Also tried

| Option | Result |
|---|---|
| No concurrent refinement in G1, which takes two cores under overload | Pauses went from 23 to 58 ms, and the run fell ever further behind |
| No uncommon traps in C2, since a failover sets nine cores compiling | The worst recovery was 1,176 ms against 1,232, and the start was slower |

Under overload, nearly every unacknowledged letter outlives a young collection, and the collector takes six cores instead of two. That is
why a backlog is slow to clear. [A later entry](backlog.md) takes that up.
