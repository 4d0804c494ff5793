# How few servers carry the fleet

## The question that needs many machines

Does `fleet.toml`, with 5,000 hosts and 400,000 messages a second, hold on 30 servers of 4 cores? If not, on how many? Each leader would have 2.2 times the messages that one has in the grid, but a sixth of the peers.
One machine of 32 cores carries 160,000 a second of such traffic, and its packets cost far less than those between machines.

## On 30 servers

The guess was that it would fall behind for good. It did not. With 25 depots, 6 homes and hosts in shared processes, one run carried 399,337 a second, and all five checks held for 168 million messages.
[The manual](../docs/measurements/fleet.md#5000-hosts) has the figures. Every recovery held its bound. The drain took 10 s against 5, and every bound on latency failed.

A message cost servers 67 µs and 1.53 segments, against the grid's 161 and 3.33. So a leader here used no more of its machine than one in the grid, 2.1 cores, for 2.2 times the messages.
**Fewer servers are much cheaper for each message,** since a cadence's packets cost the same for few messages as for many. That suggested that 120 servers would carry the grid.

The tail had the grid's cause. Two thirds of the late messages lost their time at three servers, whose leaders' threads waited for a core 27 to 35% of the time. Five free servers were too few to choose from.

Twice the planner copied a depot that was behind to a free server. That took 13 s once, and over 15 s the other time, when its leader stopped waiting and left it on a server that led another. A leader now waits for 40 s.

## The question of 120 servers

Does the whole grid hold on 120 servers, with 85 depots? Each leader then has 235 hosts and 11,800 messages a second, against 143 and 7,100 on 200 servers, but fewer peers. No smaller cluster has that mesh at that load.

It does not. One run on `498a1516` applied 928,164 messages a second, and its backlog grew to 14 million. It needed 89 s of the 90 allowed to settle. All five checks held for 291 million messages, and no process ended.

| | 120 servers | 200 servers, [third table](where-time-goes.md#the-third-table) |
|---|---|---|
| Cores withheld from a server, on average | 0.57 | 0.52 |
| Servers' CPU for a message, µs | 127 | 153 |
| Segments for a message | 1.97 | 3.37 |
| A leader's busy cores | 2.31 | 2.04 |
| Its busiest thread runs, and waits for a core | 55%, 19% | 44%, 16% |
| The calm minute's p50 and p99.9, ms | 198 and 269,222 | 98 and 6,468 |
| Share of its late messages that were at fit leaders | 48% | 9% |

So packets fell as expected, but the leader's one thread was full even on fit machines. And of the 38 servers that led nothing, 23 had a core or more withheld, so there was nowhere to go.
The guess that a message would cost about what it does in `fleet.toml` was wrong. The fewest servers that carry the grid on such machines lie between 120 and 200, and no number in between was tried.
