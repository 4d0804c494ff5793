# The disk as a roof

## The problem

`steady.toml` ran well for 20 s or so, and then fell to 150,000 to 260,000 messages a second with half the cores idle. The log had
just been allowed to grow to eight times the state, about 36 GB for four servers, so its size was the first suspect.

A bare probe wrote 1 GiB files with direct, synced writes of 1 MiB, on a 32-core virtual machine:

| | GB a second |
|---|---|
| The same file, 26 times over | 1.4 to 2.2 |
| New files, for the first 36 | 0.86 to 1.3 |
| From then on, new or overwritten | 0.33 to 1.1, mostly 0.5 |

That looked like a cache below the disk, which a smaller log would stay within.

## Options

`steady.toml` at 280,000 a second with all its hops, for 20 and 40 s, in three alternating runs on another such machine:

| Log, times the state | Disk bytes a message | Seconds in slow spells, of 60 | Applied in those spells |
|---|---|---|---|
| 8 | 2,124; 2,055; 2,040 | 33; 18; 13 | 170,000 to 250,000 a second |
| 3 | 2,489; 2,520; 2,565 | 27; 24; 27 | About 185,000 |

**The guess was wrong.** The spells came with either size, every 20 s or so. In them the cluster wrote 360 to 510 MB a second, the
probe's slow rate. Between them p99 was 30 to 55 ms. So this disk sustains about 500 MB a second, and at 400,000 messages that
allows 1,250 B for each. Three copies of the workload's payloads, patches and notes are 1,160 B before any hop. The
workload can be carried only where its four servers do not share one such disk.

## The choice

Fewer snapshots write a fifth less, which counts when the disk is the limit. But a restart reads the whole log, and on
`servers.toml` eight times the state was up to 2.5 GB a server. Its disk is far from busy.

So the ratio follows the cost. A server may always spend 24 MB a second on snapshots. Where that is enough to keep the log at
twice the state, it does, and otherwise the log grows to at most eight times. On `steady.toml`, with 1.1 GB of state and 180 MB of
log a second for each server, that comes to 7.5 by arithmetic.
