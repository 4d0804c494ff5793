# Agents as blocks of bytes

After [turns were applied in place](in-place.md), each replica still made about 460 bytes of objects for a message, and each letter
kept its log entry alive, so no entry's array could be used again. Each hop promoted the agent's whole state. Applying took 24 to 27%
of the servers' CPU on `chains.toml`, two fifths of that in reading ahead. A prototype promised 0.4 of that cost.

**The garbage went, and the time hardly fell.** A replay takes about 0.9 of what it did. In a live cluster no gain in applying could be told from the noise.

## The choice

| Part | How | Instead of |
|---|---|---|
| Header | The first fields of the `Resident` | A block. The leader needs the object anyway, and keeps it after its agent has left, which a reused block would make dangerous |
| Letters | Copied into blocks | Borrowing from the entry, which pins it |
| Lanes, values, timers | One kind of table, with exact names and data of up to 64 bytes inside it | Fixed slots, which suit only short names |
| Outbox | A list of up to 16 letters, and queue objects when asked for | An object for each receiver, made and dropped for every message |
| Pages | 64 KiB, one size of block each, with a bitmap that catches a second free | Free lists, which can never give memory back |
| Records | Parsed once into reused objects that hold only numbers | Decoding |

The memory budget adds what the arena wastes to its old estimates. Compacting empties only pages whose blocks fit into the others, so it needs no memory.

## Measured

The machine's load average was 40 to 95 on 32 cores, and one build's time moved by half from pass to pass. **Trust the bytes.**

A follower's replay (`experiments/replay`, 5,000 entries a pass), side by side. Times are for the quickest fiftieth of any of six passes.

| For each message | Objects | Blocks |
|---|---|---|
| Like `chains.toml`, ns | 947 | 835 |
| The same, with the compiler's default traps and inlining | 869 | 825 |
| Like `steady.toml`, ns | 1,441 | 1,245 |
| The same, with those defaults | 1,401 | 1,304 |
| Allocated, B, with the arena's own growth | 460; 630 | 60 to 100; 110 to 130 |
| A snapshot of 67,000 small agents, ms | 136 to 166 | 90 to 95 |

Each change by itself, in that replay of `chains.toml`:

| Change | Gain |
|---|---|
| The arena, the header and parsing in place | 466 B to 172. No time. Snapshots took half as long again |
| Names read a word at a time; blocks read ahead in one short loop | About a tenth of the time, within the noise |
| Snapshots written straight from the tables, and read ahead | 245 ms to 88 |
| A list of visits for each pass of reading ahead | About 3%, within the noise |
| Views hand their work to static methods | 174 B to 116 |

Whole clusters on 8 cores, at 135,000 messages a second of `chains.toml`. The later builds also have the leader's and the log's changes, and this one
made some of those possible.

| | Before | After |
|---|---|---|
| Servers allocated, B | 5,505; 5,802 | 831 |
| The collector's share of their CPU | 2.6%; 5.7% | 0.7%; 0.6% |
| Applying, µs on three replicas | 7.5; 8.3 | 7.7; 7.9 |

On an eighth of `steady.toml`, applying stayed at 23 to 28% of the servers' CPU, and hops' rules at 6 to 8%. The servers allocated 6,312 B
a message against 10,018. Most of what is allocated there is large arrays: snapshots' chunks, and the
copies of an agent of megabytes as it hops.

## Why it is not the prototype's 0.4

- **Cache lines did not fall much.** A message touches about 34 of them, by a count from the code, at 10 ns each when they overlap. The collector had kept an agent's objects
  side by side, and the header with all real fields is four lines, where the prototype's was two.
- **Instructions are the larger part.** With 300 agents, all in the cache, a message still took 800 ns against 1,000 to 1,200. The prototype's names were single numbers. Here
  every lookup hashes and compares bytes, through checked accesses, and no method has a tenth of the profile.
- **Compiling without traps costs 14%** (990 ns against 870), since it turns off the bounds check's intrinsic. Shallow inlining costs 3%.

What is left to try is numbers in place of names: for keys, and for senders in lanes.

## What failed

- **Pages of 8 MiB** (`experiments/speed/large-pages.patch`), to spare the read of each page's length. One run showed a fifth less. Three of each, side by side, showed 1,223 to 1,289 ns
  against 1,242 to 1,281.
- **A wrong guess: that distinct pages of memory cost more than lines.** Four lines cost 40 ns together or apart.
- **Counting on the compiler to remove views.** It keeps any that is passed to a method too large to inline.

## Right answers

`experiments/oracle/run` gave every simulated member's entries to the old machine too, and compared every agent's image, footprint and attachment, and every parcel, after each entry. It also overwrote
each entry once it was applied, and compacted the arena after every sixteenth. 140 seeds agreed, over 2.1 million entries and three builds. It needs the old rules, so it is an experiment. The tests
compare each container with plain lists and maps, and the simulator checks that the arena's blocks add up to its agents'.

0.2.0 put an outbox's queues in the order of their making, which members no longer share. A member that has a parcel from an old snapshot would cut other bytes than one that replayed the
departure, so it freezes the parcel again.
