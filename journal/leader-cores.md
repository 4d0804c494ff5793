# A core for each leader

## The problem

`steady.toml` had a p99 of 23 to 45 ms from run to run, against a bound of 25, on a machine that was a quarter idle. Its twelve
depot leaders each ran for 70% of the time, and `/proc/*/schedstat` showed them waiting 9% more for a core. Two more busy cores
anywhere on the machine doubled the median. So the scheduler was suspected, and was tested by setting threads' cores from outside.

## Options

Single runs of commit `6713511` on a 32-core AMD EPYC virtual machine, with 22 or 30 s measured. Two more of the first row had a
profiler on, and gave a p99 of 25 and 56. Times are in ms.

| Option | Servers' cores | p50 | p99 | p99.9 |
|---|---|---|---|---|
| As it was, five runs with slightly different flags | 15.5 to 16.6 | 6.9 to 8.5 | 23.0, 24.3, 24.5, 29.6, 41.4 | 46 to 86 |
| 6 servers instead of 4; 12 servers | 17.2; 18.2 | 10.2; 17.0 | 61; 103 | 173; 187 |
| 8 depots instead of 12 | 13.4 | 8.6 | 121 | 484 |
| Leaders paced at 2 ms | 16.0 | 9.9 | 33.1 | 56 |
| Busy leaders spin between bursts ([patch](../experiments/speed/spinning-leaders.patch)) | 17.5 | 7.8 | 1,255 | 2,279 |
| Each leader tied to a core that others may use too | 14.9 | 6.9 | 22.0 | 34 |
| **Each leader alone on a core**, two runs | 14.5, 13.8 | 6.0, 5.7 | 19.0, 17.3 | 27, 24 |

Spinning took the cores that the collector needs. Its pauses grew until the heap did, inside a pause of 1.1 s.

## The choice

`hopmail server --leader-cores` reserves cores, and the bench uses it for busy depots on one machine. The collector's workers may
use them too, since the leaders are paused then. It is not the default, since a server cannot know what else its machine runs.
The price is that a reserved core is idle for about 40% of the time, and that after a failover the extra leaders have none.

With the leaders' own cores, a young generation of 128 MB [no longer lost](collector.md#wrong-guesses) to one of 256 MB: the
median second's p99 was 14 ms against 17 to 21, and the median pause 4 ms against 6.

## On a slower machine

It gained nothing measurable on a 32-core EPYC of family 25, in three alternating runs of each side. That machine cannot carry
`steady.toml` even at 0.6 of its rate. Medians, with ranges:

| | Before (`6713511`) | After (`0dbe900`) |
|---|---|---|
| `chains.toml` on 16 cores: p99, ms | 22.2 (22.0-86.7) | 22.0 (17.2-22.4) |
| `steady.toml` at 0.6: p99, s | 4.1 (3.0-10.2) | 5.8 (4.3-8.1) |
| `steady.toml`: thousands committed a second, of 400 | 276 (230-277) | 247 (222-255) |

Five of the last row's six runs failed check 5, since their backlog outlasted `settle`. The other checks held. The reserved cores
are probably not why that row fell: in shortened runs of `0dbe900` alone, 323 (316-333) thousand were committed with them, and 312
(228-326) without. The smaller young generation is the other suspect, and was not tested alone.

## What failed

- Short scheduler slices for the log's writer and the collector, which wait longest for a core. `chains.toml` at 594,000
  messages a second had a p99 of 17.0 ms with them, and 15.8 and 17.8 without.
- Netty's pooled allocator instead of its adaptive one made no difference.

## Wrong guesses

- That fewer, longer bursts would save two or three cores. They saved none: the cost is in each message's cache misses.
- That more servers would help, since each one's pause would then hold up fewer messages. Their pauses grew longer instead.

## The stalls were the disk

Some runs of `steady.toml` stall for a second or more, with most cores idle. A separate process that synced 4 KiB every 10 ms
showed why. In those seconds its syncs took 160 to 180 ms instead of 10 or less, and the device completed a sixth to a
seventeenth as many writes. Nothing in Hopmail's writing had changed just before. All three replicas share that one virtual
disk, so no quorum can go round it.
