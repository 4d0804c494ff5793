# Typed state that costs what changed

**Problem.** `get` decodes a whole value, and `set` encodes and logs all of it. The bench's agents patch raw bytes, so no workload showed that. A probe did: an agent that changes one of 36 readings in a 4 KiB record cost five times the raw agent's CPU and disk.

| Option | Saves | Fault |
|---|---|---|
| **A map whose entries are keys** | CPU and bytes | The agent's code must change |
| **A delta against the old bytes** | Bytes, with no change of code | The JSON's CPU stays |
| A common prefix and suffix, in place of a delta | Bytes, for one change | A counter at the start and an entry in the middle log half the value, and a sliding list all of it |
| Keep the decoded object between turns | The decoding | A handler could change it without `set`, and its host would then differ from its depot |
| A compression library with the old value as its dictionary | Bytes | `Deflater` looks back only 32 KiB, and the stored format would depend on a library's |

The last three were not built.

**The delta** indexes the old value's 16-byte blocks and copies ranges in any order. It is used from 256 bytes, if it saves half. Limits and windows count it as the whole value, since each member still builds that. A faulty host's delta always gives a value of the stated length. If it did nothing instead, a turn could claim to shrink a value and so pass the limit on state.

**What went wrong.** Many tests made large turns by writing the same zeros again. Eight failed, and the others would have passed while testing less. They now write new bytes.

**What is left.** With the quick compiler, which small hosts use, reading one small record takes 2.2 µs, or 4.7 with an `Instant` and a `double`. Writing it takes 0.6 to 1.4.

## Runs

`experiments/typed-state/run`, at 20,000 messages a second on 16 cores, in turn. Disk bytes a message, for all replicas:

| Agent | `d7989d90` | `b132236d` |
|---|---|---|
| Patches raw bytes | 2,316, 2,316, 2,333 | 2,183, 2,142, 2,176 |
| Sets a 4 KiB record | 13,472, 13,621, 13,593 | 1,842, 1,674, 1,587 |
| Uses a state map | | 1,981, 1,911, 1,806 |

So the delta leaves 0.12 of the bytes. That was before copied bytes counted toward snapshots, which adds a little.
These runs' CPU figures were void: the probe summed the threads that were alive, so a worker's end made its figure fall, even below zero.

With the probe mended, `d7989d90` and `df45fcd2` ran alternately, the first two pairs on a noisy machine.

| | 0.4.0 | `df45fcd2` | Ratio of medians |
|---|---|---|---|
| Hosts' µs a message: the whole record, and then the state map | 342, 366, 324 | 114, 114, 82 | 0.33 |
| Disk bytes, with the agent's code unchanged | 13,228, 13,108, 13,377 | 1,593, 1,698, 1,821 | 0.13 |
