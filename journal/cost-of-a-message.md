# What a message costs

## The problem

400,000 messages a second on 32 cores allows about 60 µs of CPU for each, over two hosts and six replica applications.
The first profile showed about 110 µs on the servers alone.

Two properties of the test machine, a virtual one, decide most of it. A dependent cache miss takes 310 ns (a pointer
chase through 1 GiB). Waking an idle thread costs about 100 µs of CPU.

All figures here are single runs, most on a machine that was shared, so only the large differences mean anything.

## Where it went, and what was done

| Share of a server's CPU | Cause | Change | After |
|---|---|---|---|
| 38%, the collector | Each turn stored new objects into old ones: timers, lanes, outbox and mailbox entries | Flat arrays for lanes, hints and alarms; timers changed in place; usually empty queues in a dense slab (`core/store`) | 4.5% at the same load |
| About 35%, in lookups that do little but miss the cache | By a count of the code, a turn followed some 35 pointers on each replica | An open-addressed index of agents, the first two values inline, and reading ahead of each batch (`depot/Lookahead`) | Only the read-ahead was [measured by itself](#the-read-ahead-measured-later) |
| Up to half at modest rates, wake-ups and packets | Each member's loop ran up to 3,000 bursts a second | Busy loops run at most once a millisecond, and batches are 1 to 2 ms apart | With the read-ahead and new collector flags, `chains.toml` at half rate went from 12,900 to 15,500 messages a core-second, at a pace of 0.6 ms |

## The read-ahead, measured later

`chains.toml` at 594,000 messages a second on 16 cores of a newer machine, on commit `5f75635`. Single runs, with 20 s measured.

| | Leaders' cores | Followers' cores | p99, ms |
|---|---|---|---|
| No read-ahead | 4.17 | 3.87 | 32 |
| **As it is**, two runs | 3.21, 3.42 | 3.32, 3.36 | 16, 17 |
| Reads sorted by kind into tight loops, hints included ([patch](../experiments/speed/sorted-read-ahead.patch)), two runs | 3.36, 3.33 | 3.30, 3.35 | 21, 23 |

So it saves a sixth of the depots' time. The guess that mispredicted branches kept it from saving twice that was wrong. At
729,000 a second the ten unreserved cores were 85% busy, the disk took 1 GB/s, and p99 was 1.7 s.

## The collector

| Option | Result |
|---|---|
| ZGC, heap not bounded | Three servers grew to 11 to 18 GB each, and the machine ran out of memory |
| ZGC, 6 GB, against G1, side by side at 68,000 msg/s | p50 68 against 18 ms, p99 527 against 156 ms, 8.4 against 7.7 cores |
| Parallel, 192 MB young, on 8 cores | Pauses of 33 to 65 ms |
| **G1**, at most 512 MB young | Pauses of 5 to 16 ms on `chains.toml`, and 23 to 49 ms on `steady.toml` |

## What is left

At 140,000 msg/s of `steady.toml`, a server's CPU is 24% applying records, 9% reading ahead, 11% encoding and decoding,
12% writing to sockets, 7% the log's writer, 7% homes and 7% the collector. No one part is large. The next steps, by their
likely gain:

1. Young pauses set `steady.toml`'s p99. What survives is mostly agents that have just landed, so keep state and lanes in
   per-depot arenas off the heap.
2. That would also put an agent's hot fields in one or two cache lines.
3. Run quick handlers on the host's own thread, which saves two of the three wake-ups of a turn. It needs a way to take the
   loop away from a thread that blocks.

## Wrong guesses

That the disk would be the limit, as the design expected, and that hash maps and records would cost 10 to 15 µs a message.
