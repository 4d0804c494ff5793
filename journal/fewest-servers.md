# How few servers carry the fleet

## The question that needs many machines

Does `fleet.toml`, with 5,000 hosts and 400,000 messages a second, hold on 30 servers of 4 cores? If not, on how many? Each leader would have 2.2 times the messages that one has in the grid, but a sixth of the peers.
One machine of 32 cores carries 160,000 a second of such traffic, and its packets cost far less than those between machines.

## On 30 servers

The guess was that it would fall behind for good. It did not. With 25 depots, 6 homes and hosts in shared processes, one run carried 399,337 a second, and all five checks held for 168 million messages.
[The manual](../docs/measurements/fleet.md#5000-hosts) has the figures. Every recovery held its bound. The drain took 10 s against 5, and every bound on latency failed.

A message cost servers 67 µs and 1.53 segments, against the grid's 161 and 3.33. So a leader here used no more of its machine than one in the grid, 2.1 cores, for 2.2 times the messages.
**Fewer servers are much cheaper for each message,** since a cadence's packets cost the same for few messages as for many. That suggests that 120 servers would carry the grid, which has not been tried.

The tail had the grid's cause. Two thirds of the late messages lost their time at three servers, whose leaders' threads waited for a core 27 to 35% of the time. Five free servers were too few to choose from.

Twice the planner copied a depot that was behind to a free server. That took 13 s once, and over 15 s the other time, when its leader stopped waiting and left it on a server that led another. A leader now waits for 40 s.

## The question of 120 servers

Does the whole grid hold on 120 servers, with 85 depots? Each leader then has 235 hosts and 11,800 messages a second, against 143 and 7,100 on 200 servers, but fewer peers. No smaller cluster has that mesh at that load.
