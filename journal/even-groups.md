# Groups of four and six

## The problem

With one of three servers down, a reboot of a second stopped its groups until the first was back: 42 s in `workloads/second-reboot.toml`, and for ever if it never was.
[No protocol with three members avoids that](waiting-for-an-operator.md).

## The rule

A majority commits, and fewer than half of the disks may be old without knowing it. Restarted members may elect a leader only if they share more members with every majority than can be old.
In an odd group that takes everyone. In an even group it takes all but one.

| With | What holds |
|---|---|
| Disks known to be bad | A cold election still needs a sound majority. Of four that is three, so a known bad disk never stands in for a silent member |
| Founding | Empty disks count only if every founder answers. Otherwise three wiped disks would found a second log while the fourth, with the data, was away |
| Witnesses and halts | An election on all but one is cold, so it is cross-checked like one on all |
| Restart evidence | A later boot is named in a roll that all the others but one hold, so the same witnesses suffice. Evidence of an unfinished change needs witnesses among the former voters too |

## Changes of voters

One voter at a time is no longer safe. A removes D and commits with B alone, A's disk is wiped, and A, C and D elect C without the entry. `models/membership.cpp` finds a loss with `even` alone.

| Option | Verdict |
|---|---|
| One voter at a time, with the former voters' quorum until it commits | Safe, but three members over three regions would grow to six by way of 2 + 1 + 1, which one region's loss stalls |
| Joint consensus: the same rule, with all voters changed in one roll | Chosen. It is less code, and a group has no shape between the old and the new |

The first version let only the new voters stand. In seed 10 of `RaftSimulationTest` the only member with the joint roll was then a former voter, and nobody stood. Former voters stand too.

## Cost

Six servers and 12 hosts ran on one 32-core AMD EPYC machine with one disk, three times for each size. Latency is from `steady.toml` with 40,000 agents and 80,000 messages a second, for 12 s on 24 cores.
Throughput is from a shortened `overload.toml` on 8 cores for each size, side by side.

| Members | p99, ms | p99.9, ms | Peak, thousands a second | Mean under overload | Disk bytes a message |
|---|---|---|---|---|---|
| 3 | 16.5 (15.8–22.6) | 23.3 (20.9–30.2) | 122 (112–130) | 77 (60–78) | 3,662 |
| 4 | 18.4 (17.4–24.2) | 26.2 (23.5–35.5) | 97 (90–101) | 60 (56–61) | 4,179 |
| 6 | 49.8 (20.2–71.2) | 59.6 (28.2–86.0) | 101 (98–102) | 50 (35–54) | 5,190 |

The overload runs were given 20 s to settle, and seven of the nine still had mail outstanding then, one of them with three members.

Four cost 12% of p99.9 and 20% of the peak. The limit for a default was a quarter of either, so `init` chooses four where it can. Six cost 35% of p99.9 in their best run, so they are the operator's choice.
Over two regions, three members outlast the loss of the region that has one, and four outlast neither. Over three regions four are refused.

## Limits

- A follower that has copied the log from a leader no longer counts as empty. So a stale leader and two wiped disks of four can commit a roll without the fourth. That is two bad disks, and is left to the witnesses.
- All newcomers of one change must catch up before any votes.
- The first roll can commit without one founder, whose disk counts as empty until a leader reaches it. If half are then bad, the group waits for `trust-disk --accept-loss`. Seven of `RaftSimulationTest`'s first 3,000 seeds end so, and lose nothing.
  Letting half elect when all answer was passed over. The empty ones stop counting as empty once they begin to copy, and with a laggard they could then elect without the only member that has a commit.
