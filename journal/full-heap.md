# Large copies on a full heap of 4 GiB

The fault scripts use heaps of up to 1 GiB, but the reserve's share shrinks as the heap grows. So a model ran `experiments/full-heap/run` on three servers
of 4 GiB with four depots. It filled them until a turn was held, at about 2,450 MiB of a budget of 3,263: 761 agents of 2 MiB in one depot, 30 outboxes of 16 MiB,
8 values of 22.5 MiB and 4 agents of 60 MiB. The trials then ran one after another, and the `memory` alert came and went during them.

No process ended by itself, and after each trial all 803 agents answered. Each ran once, on a crowded machine, so the times say little.

| Trial | What was seen | Until all had answered |
|---|---|---|
| The host of 1.7 GiB of agents is killed, and is back after 5 s | | 37 s |
| The host of the outboxes is drained for 60 s | No agent left, since [large agents wait](../docs/operating/memory.md#when-room-is-short) for room to change district | 100 s |
| Each small agent rewrites 60 KiB for 60 s, 1,000 a second in all | Snapshots were written meanwhile | 83 s |
| 64 callers read 296 states, a third of them of 22 to 60 MiB | 207 were answered, and 89 got 429 | 16 s |
| 100 slow agents each ask for 8 readings of 3 MiB | | 53 s |
| 32 turns rewrite 22.5 MiB each | | 22 s |
| A server is killed, and is back after 5 s | | 36 s |
| So is every process | | 66 s |

A second run filled the servers again, discarded 12 of the outboxes and drained their host, so that parcels did move. The host was safe with no agent left, all answered
within 60 s, and no process ended. No trial aimed at large request bodies, or at sending a snapshot to an empty server.
