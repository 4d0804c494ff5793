# Fewer disk bytes

## The problem

The target was three quarters of 0.4.0's disk bytes a message at half of `steady.toml`'s rate. **It cannot be reached by writing the same log more thriftily.** One run of 0.4.0 wrote this, for all replicas:

| | Bytes a message | Share |
|---|---|---|
| The log | 2,004 | 0.81 |
| Snapshots | 455 | 0.18 |
| Zeros for a young log's files | 28 | 0.01 |

By the workload's arithmetic, the log has 850 B of payloads and about 650 of parcels, both incompressible. An earlier count at a lower rate found 340 B of patches, timers and the bench's notes, and 210 of framing
and settling. A sync's padding averages 2 KiB, which is some tens of bytes a message at this rate. With no snapshots, no padding and no framing at all, about 0.72 would be left.

## Options

The figures are by arithmetic, for a server with 1.1 GB of state and 100 MB of log a second.

| | Of 0.4.0's bytes | Price |
|---|---|---|
| **While the log grows by over 85 MB a second, it may reach eight times the state** | 0.92 | That server's replay has up to 8.8 GB, not 4.6. At the full rate it already had |
| Sixteen times | 0.87 | 18 GB to replay |
| Halving the framing | 0.96 | A second form of each record |
| No zeros | 0.99 | Syncs take twice as long until the first files are used again. After that there are none anyway |
| Blocks of 512 B | 0.99 | A torn write could harm an earlier one |
| Compression | No less than 0.8 | CPU on every replica. Real state may shrink far more than the bench's |

Only the first was built. One pair of runs of 50 s gave 2,431 B against 2,752, or 0.88. Both fell behind, and so short a run flatters it, since it may see no snapshot at all.

At a light load padding is the largest part. There [the clocked loop](clocked-loop.md) gives all members one sync a tick: `sparse.toml`'s log fell from 2,795 B a message to 2,602 on starved cores.
On three servers, all bytes fell from 7,422 to 6,258.
