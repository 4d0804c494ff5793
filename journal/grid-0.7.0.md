# The grid on 0.7.0

## Questions that need many machines

1. **A twentieth, on 16 machines.** On one machine a packet costs only CPU, and [the cadence](cadence.md) saved none. Does it shorten the tail where packets queue in the network?
   The same run tries `experiments/fleet` on separate machines for the first time, before the whole grid depends on it.
2. **The whole, on 301 machines.** Does `grid.toml` hold its five checks, with no process ended? 0.6.0 collapsed only among 200 servers of uneven speed, and its twentieth held.
   One machine carries a sixth of the rate, and the simulator has no real packets, heaps or compilers.
