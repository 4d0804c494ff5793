# The worst week, on 100 servers

`workloads/worst-week.toml` is half of the grid: 10,000 hosts, a million agents and half a million messages a second, through a backup, a cut-off region, a surge, emptied disks and a black start.

## The questions that need many machines

One machine shows waits of 0.6 s after a handover, where a fleet shows 1 to 4. It has five peer depots where the fleet has 69, and none of its cores is withheld for minutes.
The workload's own size, 151 machines, is the smallest at which 0.7.0's figures can be compared.

1. What did the bug fixes since 0.7.0 cost a fleet? Several act on lost time and on silence, and only shared machines starve a server for seconds. The first run is of `d2eb09bd`, before any speed work.
2. Do a rehearsal, a quick briefing and a choosier planner make a handover cheap there?
3. Why does a hop of 16 MiB take 1 to 3.6 s on a fleet, and 0.2 on one machine? It needs real lines, but not many: 10 servers.
4. Do shorter gaps pay where a packet costs 60 µs? Settings take turns within the second run.
5. Does a higher priority for a server's own threads shorten their wait for a core? Every other server has it in the second run.
6. Does the planner now leave a slow processor, which set the second run's tail? The third run has no switches, so it also gives the figures of the whole.
7. The third run's last servers after the black start had each been given a second depot by the planner. Does the fourth run, whose planner gives fewer, catch up in 25 s?
