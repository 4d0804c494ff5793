# A turn's path through a busy host

**The problem.** At `bd02d13` a busy host took 12 µs and allocated 2.6 KB for each message of `chains.toml`. A profile found a quarter of its
time on worker threads, though every handler was quick: a burst of over a millisecond spilled to them. Each turn also passed a staging queue, a task
list and nine locks, and waited alone for each of its agent's cache misses.

The workloads had three hosts, as dense as in the full files: half of `chains.toml`'s agents at 100,000 messages a second, and an eighth of `steady.toml`.
Figures are single runs on 8 cores, with a profiler attached.

## The changes

| Change | Gain by itself |
|---|---|
| Quick turns run inside the host's dispatch. Mail for an agent at rest skips its inbox. A burst's agents are read ahead. Common actions are written with no record, and a turn checks its thread instead of locking | 12.2 to 9.1 µs on a shared machine. These were one step, and were not timed apart |
| A working copy is read where it lies | Of the three copies that were 35% of `steady.toml`'s allocation, a small agent keeps one and a large one two. In all, 2.4 to 2.9 KB became 1.9 to 2.3 |
| A host with over 5,000 turns a second bursts every 1.5 ms, not 0.7 | 199 ms of CPU a second became 170, side by side at 8,000 messages a second. At 2.5 ms it was 152. By arithmetic, each pass through a host waits 0.4 ms more |
| The bench's handler keeps its buffers | Not the product's gain. See below |

Spilling is now for handlers that take over 50 µs, twice in a row, in a burst that has lasted a millisecond.

| For each message, on a machine of its own | 0.2.0 | `2374385` |
|---|---|---|
| `chains.toml`: µs | 7.7 | 5.4 |
| Of which the bench's handler | 1.1 | 1.0 |
| Allocated, B | 3,161 | 1,281 |
| Of which the bench's handler | About 1,500 | 330 |
| `steady.toml`: µs | 20.6 | 13.1, 11.9 |
| Of which the bench's handler | 2.5 | 2.1 |
| Allocated, B | 4,403 | 1,902, 2,265 |

The second column includes the [new transport](moving-bytes.md). So the product's own part of `chains.toml` went from 6.6 µs to 4.4, and from about 1,650 B to 950.
Counting the wall clock on from one reading, and reusing more of the bench's objects, then brought the 1,281 B to 1,099.

## The roofline

| `chains.toml`, µs | Now | Floor, estimated |
|---|---|---|
| The bench's handler | 1.0 | 1.0 |
| Sockets, TLS and wake-ups, at 50 messages a burst | 1.7 | 1.1 |
| Waiting for agents' memory | 0.4 | 0.4 |
| Scheduling, limits and coding | 1.9 | 0.7 |
| The collector and the compilers | 0.4 | 0.1 |
| All | 5.4 | 3.3 |

The API needs about 520 B for each message: its payload, its sender, a copy of the value that is read, and their wrappers.
The host's own objects are 375 B.

## What was not done

| Idea | Why not |
|---|---|
| Writing actions straight into the uplink's queue | A handler that blocks is left behind, and the link goes on without it. So a turn has a draft, which is copied once |
| Reading deliveries and writing turns' headers in place | By the profile, 100 B and under 3%, for a second copy of two layouts |
| Reusing the turn or the job | A handler that had kept its turn could not be told from the next, and each store into an old object costs a memory fence |
| The usual inlining, for escape analysis | No faster side by side, and twice the compiling |

On a saturated machine a host that lost its core still blamed its handlers, [until a fleet showed the price](fleet-runs.md#what-set-the-tail).
