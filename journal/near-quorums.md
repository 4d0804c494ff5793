# Near quorums

## The problem

A message waits for two commits. With a depot's members in three regions, each is a round trip over the WAN.

## The choice

A near quorum changes only placement: a majority in the depot's region, with no site that it cannot do without. Spread stays the default, since a near depot stalls while its region is lost.
It is a goal in the map for each region, so a new depot or a repaired one moves to it by itself. Homes and the roster stay spread, since every region needs them.

## The gain

`scripts/measure --warmup 18 --duration 20 workloads/wan.toml --servers 6 --quorum KIND` ran three times on 8 cores of a 32-core AMD EPYC machine. The bench adds 20 ms of round trip between regions, and 4 ms inside one. Times are in ms.

| Quorum | p50 | p99 | p99.9 |
|---|---|---|---|
| Spread | 64 (64–72) | 121 (109–184) | 144 (138–257) |
| Near | 32 (31–37) | 92 (65–111) | 113 (82–137) |

The median halves. The tails are rough: another benchmark shared the disk, and the ranges of p99 overlap.
