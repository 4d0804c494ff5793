# Bytes through a depot's leader

## The problem

On `chains.toml` at 153,000 a second the servers spent 28.8 µs and allocated 5,990 B on a message. Of that, 4.8 µs and 1,970 B were the
leader's own: decoding turns and envelopes, finding their agents, and keeping track of mail. The rest was applying, sockets, TLS and the log.
The aim was a third of that time, with next to no allocation. **The allocation went. The time fell by only a fifth.**

## The choice

| Change | How |
|---|---|
| Frames stay bytes | Turns, mail, answers and sweeps are checked and read in place (`uplink/TurnBytes`, `route/EnvelopeBytes`), and written from bytes (`route/EnvelopeWriter`). Anything rare is decoded |
| Handed mail stays in its envelope | Envelopes are pooled and linked by number, since G1 puts a memory fence after storing a reference into an old object |
| Lone letters | A letter that is alone in its queue is one slot of a ring (`LoneLetters`). Its round is its slot, so its answer settles it with no visit to the sender. A second letter, a refusal, a hop, a new leader or 400 ms turn it into a `Transmission`, so flow control's rules exist once |
| Short answers | If the hint was exactly right, the answer is only the round: one or two bytes in a frame for each entry, where it was a frame of about 50 |
| No early look at a lane | A lone letter's first copy is handed over unjudged. Its commit checks the lane, as it always did |
| Neighbours' lanes | They are swept with no envelopes |

## Measured

The machine had a load average of 40 to 230 from other work. **Trust the bytes, and take the times as rough.**

`experiments/leader/Leaders.java` runs three leaders in one thread with no I/O, and applies each entry on a follower too. Three runs of
each ran side by side. The later build also has the flat state and other compiler flags.

| For each message | Before, `bd02d13` | After, `7ede4d3` |
|---|---|---|
| A leader, ns | 3,932 to 4,314 | 3,186 to 3,545 |
| A follower, ns | 1,351 to 1,470 | 1,205 to 1,326 |
| The difference, ns | 2,580 to 2,843 | 1,980 to 2,218 |
| A leader allocates, B | 2,290 | 543 to 559, of which about 370 are the harness's copy of the entry |

The earlier leader applied the records that it had made, and so its difference is low by a follower's decoding.

Each step ran once by itself, at different moments, so the figure is leading's cost as a multiple of the follower's in the same run:

| Build | Leading | Allocated for it, with the harness's copy |
|---|---|---|
| Before | 1.9 to 2.0 | 1,842 B |
| Bytes, pooled envelopes and lone letters | 1.75 | 540 B |
| Clocks read once an entry, and less read ahead for a turn | 1.67 | 530 B |
| Short answers | 1.59 | 520 B |
| No early look at a lane | 1.62, beside a follower that had become quicker | 459 B |

In whole clusters, the leader's own share of a profile, in single runs:

| For each message | Before | After |
|---|---|---|
| `chains.toml` at 150,000 a second | 4.8 µs, 1,970 B. 3.9 µs in a run that fell behind, with larger batches | 3.9 µs. 81 B after the first step, at 120,000 |
| An eighth of `steady.toml` | 9.9 µs, 2,120 B | 8.3 µs, 365 B, before neighbours' sweeps |
| 500,000 strangers at 60,000 a second (`experiments/leader/strangers.toml`) | 9.2 µs, 2,200 B | 10.1 µs, 123 B, at a far higher load average |

## Why not a third

The objects were not most of the time. In the harness, a third of what leading now costs is waiting for memory: by a count of the code
some 23 cache lines a message, in the indexes, the agent's header, its session, its hint and its handed mail. A fifth is checking and copying
frames, and the rest is spread thin. Removing everything but the waiting and the checking would leave about 0.4 of the earlier cost.

What might still pay:

- A host could echo its mail's slot, so that a turn needs no visit to its agent before its commit. That visit is about a twelfth of leading.
- A session could be one cache line, or part of the agent's header.
- A sweep waits for each agent's lanes and each stranger's hint in turn, which is 1.9 µs a message among strangers. They could be read ahead.
- A turn's actions are scanned when they arrive and again when they are applied.

## Not built, and what failed

- **Forwarding as bytes at the homes.** Among 500,000 strangers there were 0.14 lookups a message, and they took under 2% of the servers' CPU.
- **Mail in batch frames.** A frame for each letter keeps the links' order keys and priorities, and its queueing is about 3% of leading.
- A pool that kept at most 4,096 spare envelopes made 17% of all allocation under overload. It now drops only those unused for five seconds.
- Each tick first looked at every slot of the pool for overdue mail. After one burst that took 0.7 µs of the strangers' 10.1. It now looks
  only at the slots that may be due, which was not timed.
- Short answers raised the simulated peak from 5,800 to 8,750 a second, since the simulator charges by the frame, and so eased the stories of
  overload. It now charges each answer in such a frame as a frame.
- With uncommon traps turned off, the harness's leaders and followers both took about a fifth longer ([compilers](compilers.md)).
