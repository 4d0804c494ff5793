# Blocks through the leader, and why a message's cost did not halve

## The problem

The target was 0.67 of 0.4.0's CPU on `chains.toml`. Blocks of turns, numbers for names and a single parse were expected to save 4 µs. **They cannot, and the target is missed.**

## The profile

`835c5e56` carried 203,000 messages a second on 8 cores of a busy machine, at 29 µs each.

| Where | µs a message |
|---|---|
| Two followers apply | 4.0, of which 1.4 is reading ahead |
| The leader applies, and writes mail | 3.9, of which 1.1 is reading ahead |
| The leader takes in turns and mail | 2.5 |
| Servers' sockets, TLS, framing, Raft, waits and ticks | About 8 |
| The log's writers | 2.3 |
| Hosts' sockets, TLS, framing and waits | 3.2 |
| Hosts' scheduling; the bench's handlers | 2.3; 1.4 |
| Snapshots, collectors and the rest | 1.4 |

No method had over 0.75 µs outside the kernel. The leader's first scan of a turn's actions took 0.15, copying the turn 0.05, and handing over each frame about 0.3. Its early visit to the agent took 0.6, and
all work on names 1.1, for three replicas. So a new format that made all of them free would save 2.2 µs, or 8%.

## The choice

The part that needs no new format was built.

- A link gives its node a **block**: all the turns or envelopes that follow each other in what it has read (`node/FrameBytes`). Links keep their order and priorities.
- A turn no longer waits for its agent's effects to come from memory, which took about 0.3 µs. The depot's total nearly always shows that the agent is small enough.
- Handed mail, spare envelopes, sweeps, compaction and hosts' alarms read ahead in passes. They had waited for about 0.9 µs between them.

Together they gave 26.5 µs against 27.6, in one pair of clusters side by side. Each alone is too small to measure. A turn is still scanned when it arrives and parsed when it is applied,
and followers trust no more than before. `ActionsTest` fuzzes that check, and `FrameBlocksTest` the blocks.

[Two beats](two-beats.md) then saved 5 to 10%, and [threads for busy followers](clocked-loop.md#should-busy-followers-share) cost about 15%. Those were taken out again.

## What failed

Half of `chains.toml` ran in four clusters side by side. Each figure is one run, against the unchanged cluster beside it.

| | CPU |
|---|---|
| A rehearsal with more plain mail and fewer hops, twice | 1.00; 1.00 |
| The JVM's own trap limits | 1.01 |
| No unrolling of loops | 1.00 |
| Full inlining | 0.98, with three times the p99 |
| Optimising after 2,048 calls | 0.98 |
| That, ignoring the start cache's profiles | 0.96 |
| Those three, with the JVM's trap limits | It fell 15 s behind after its start |

Young collections set the tail. On this workload they take 2.5 ms on a host and 3.6 on a server, though a host's copies only 14 KB, so less allocation would make them rarer and no shorter.

## Beside 0.4.0

A 32-core AMD EPYC virtual machine ran `scripts/measure`, with default settings and 12 to 50 s measured. Chains had 16 of its cores. Each figure is one run, and "noisy" means that its cores were often taken away.

| | Commit | 0.4.0 | Now | Ratio | Target |
|---|---|---|---|---|---|
| `chains.toml`, while busy followers still shared a thread: µs | `2f2b0fb7` | 28.2; 28.9; 28.8 | 23.9; 23.7; 22.4 | 0.82 | 0.67 |
| Its p99.9, ms | | 15.8; 16.3; 19.8 | 22.4; 23.6; 42.9 | | |
| `chains.toml`, noisy: µs | `a023a828` | 31.7; 34.1; 38.2 | 31.5; 32.7; 36.2 | 0.96 | 0.67 |
| Its p99.9, which followed the noise | | 32; 76; 75 | 81; 59; 1,019 | | |
| `chains.toml`, side by side, logs in memory, the second pair noisy: µs | `2d8e9448` | 29.2; 31.0 | 28.0; 30.1 | 0.96 | 0.67 |
| Its p99.9 | | 16.8; 92.6 | 20.9; 87.8 | | |
| **`chains.toml`, sharing again**, with some noise in 0.4.0's first two runs and the second of these: µs | `47ee7abb` | 35.6; 32.8; 28.8 | 26.6; 27.3; 25.0 | **0.81**, or 0.87 in the quiet pair | 0.67 |
| Its p99.9 | | 41.8; 19.3; 16.1 | 30.6; 28.8; 46.2 | | |
| Half of `steady.toml`, noisy, and both fell behind: µs | `1cbd6e2f` | 82.9 | 71.2 | 0.86 | 0.7 |
| Its disk bytes | | 2,752 | 2,431 | 0.88 | [0.75](disk-bytes.md) |
| All of `steady.toml`, **logs in memory**: p99, p99.9, ms | `1cbd6e2f` | 9,519, 12,435 | 59.5, 86 | | Keeps up |
| `sparse.toml`: servers' cores, on two such machines | `2f2b0fb7` | 4.87 | 2.61 | 0.54 | 0.55 |
| Its p99, p99.9 | | 19.8, 37.5, noisy | 11.4, 50.3 | | A p99 under 12 |
| Half of `peak-kill.toml`, logs in memory: recovery, and the worst wait, ms | `2f2b0fb7` | 294, 661 | 359, 330 | | No worse |
| Three times `chains.toml`, logs in memory, side by side, noisy: thousands applied a second | `a023a828` | 248 | 249 | | No worse |

Most commits were measured shortly before they were rebased. 0.4.0's run of half of `steady.toml` failed check 5, since its backlog outlasted `settle`. All other checks held.

Kafka Streams, synced, peaked at 277,000 a second on the same cores and disk as the first row. There Hopmail had a p99 of 19 ms at 269,000 and of 160 at 405,000, with a median of 13.
So its rate within 25 ms is between 0.97 and 1.46 of that peak, and the target of 1.5 is not shown.
