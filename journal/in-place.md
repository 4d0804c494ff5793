# Applying turns in place

In 0.2.0 a message became about 7 KB of objects on the servers. Each of three replicas decoded every action and copied every
payload, though none reads a payload, and each waited for some twenty cache lines of the agents that it touched. Status walked
every agent once a second.

## The choice

| Change | How |
|---|---|
| Actions stay bytes | The leader scans a turn once, and copies it into the log. Every member applies puts, patches and sends where they lie |
| Letters borrow | A letter points into the log entry that sent it. One that is still there 4 MiB of log later gets its own copy |
| Short records | A message's number is written as its age. A settlement names an attachment and a number: 7 bytes, where the answer took 36 |
| Fewer cache lines | Lanes are one array. Reading ahead is a pass for each link of the chain, over only the parts that a record needs |
| No fences | G1 puts a memory fence after storing a reference into an old object, so the slab and the lists of a burst use new arrays |
| Running totals | Mailboxes, outboxes and lanes count themselves. Only agents on a short list are looked at for alerts |
| Sweeps by lapsed hints | A lane is swept just after its sender's hint has lapsed, so each stranger cost its home a lookup. A sweep now uses that hint |
| Rarer snapshots | At eight times the state, not three |

Bytes that are passed on unread must equal their values encoded again, or two leaders could cut one parcel differently. So a
number or a boolean now has only one spelling, and only ASCII text is borrowed. `ActionsTest` damages turns at random and compares
reading in place with decoding.

## Measured

The machine had a load average of 70 to 130 from other work, and the same build's time varied by a third between runs. **Trust the
bytes, and take the times as rough.** All runs had 8 of its 32 cores.

A follower's replay of a made-up log (`experiments/replay`), for each message. The three builds ran side by side, and times are the
range of six passes:

| | Before | The first six changes | With readers used again |
|---|---|---|---|
| Like `chains.toml`, µs | 1.8 to 2.8 | 1.5 to 1.9 | 1.5 to 1.6 |
| Allocated, without the entry | 1,098 B | 610 B | 459 B |
| Log | 396 B | 369 B | 369 B |
| Like `steady.toml`, µs | 2.9 to 3.7 | 2.2 to 2.8 | 1.9 to 2.6 |
| Allocated | 1,350 B | 839 B | 620 B |
| Log | 461 B | 430 B | 430 B |

Whole clusters of three servers, offered 180,000 a second of `chains.toml`, over 8 s. Each figure is one run. Only the first run
of this change caught up with the load. Its build also has other changes to the runtime. Two later runs under a profiler gave 24.2 and 27.8 µs,
about 6,100 B allocated, and 1,434 and 1,403 B of disk, both with a backlog.

| | 0.2.0 | Just before | With this change |
|---|---|---|---|
| Applied a second | 136,000; 170,000 | 147,000 | 204,000; 169,000 |
| Servers' CPU, µs | 33.9; 28.1 | 32.4 | 22.1; 26.1 |
| Of that, depots' threads | 24.8; 21.1 | 24.6 | 15.9; 18.1 |
| Servers allocated, B | 7,440; 7,121 | 7,252 | 5,060; 6,040 |
| Disk, B | 1,503; 1,413 | 1,457 | 1,243; 1,423 |

At 96,000 a second, which 0.2.0 reached only with a backlog, batches were smaller and a message cost more: 44 µs against 34. On an
eighth of `steady.toml` there was no clear change: 84 µs against 85, and 8.9 KB against 10.5. There a depot's own work is about a
third of the servers' CPU. The gains of the single changes in CPU were smaller than the noise.

Among 150,000 strangers at 15,000 messages a second, sweeping by lapsed hints took home lookups from 0.28 a message to 0.16, in one run
each. The servers used 3.5 cores and 3.4, mostly fixed cost at that rate.

## What it costs

A log that may grow further spends longer growing. Until its first files are recycled, it fills new ones with zeros or syncs to
growing ones. On an eighth of `steady.toml`, seconds 34 to 42 wrote 3,620 B a message where 0.2.0 wrote 2,198, which fits that filling. The
settled figure was not measured. A restart may read up to 2.7 times as much.

## Not built

- **All of an agent in one arena.** A prototype replayed in 0.27 of the time, against about 0.65 here. It had names of 8 bytes and no
  caps, health or memory budget, and the leader needs an object for each agent anyway. Most of what is left is still waiting for memory:
  reading ahead is about a third of applying. It was [built later](flat-agents.md), and gained less than this suggests.
- **Acknowledgments and settlements in runs.** A run would save one byte of seven. The cost is the visit to the sender, which stays.
- **No copies between links.** What the servers still allocate is mostly one payload copied six or seven times: the turn, three log
  entries, and the mail's way between leaders.

## What failed first

- A borrowed letter's footprint was first its encoded length, a few bytes off the decoded estimate. A turn that only passed a message on
  could then count as growth. Both now use one formula.
- A settlement that names an attachment is lost if the agent is reloaded first, and its letter would stay for ever. The leader now
  proposes the whole answer again whenever an attachment ends.
- Reading queues and their letters ahead in two passes, with shortcuts to each object, gained nothing (`experiments/speed/shorter-chains.patch`).
  Reading ahead took 18.0% of the servers' samples against 18.6%, in one run each. The cost seems to follow the number of cache lines, not the length of their chains.
