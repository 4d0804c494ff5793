# The replicated log

## The problem

Every promise rests on committed entries staying committed. In trials made before the design, MicroRaft 0.9, SOFAJRaft
1.4.1 and Ratis 3.3.0 each lost one when a member came back with a rolled-back disk while the other holder was down. A
rolled-back disk looks valid, so the cure has to change how quorums are counted, which no library exposes. We wrote Raft
ourselves, with the restart rule (`Quorum`, `models/restart.cpp`).

The price: with one of three members down, a restart of another makes the group wait for the first, or for an operator.

## Choices in the protocol

- **One kind of control entry.** A roll lists voters, learners and boot ids. It is the entry that starts a term, the boot
  entry and the membership entry, and a snapshot carries the last one. So a member is verified by the same test whether
  its log came as entries or as a snapshot.
- **Founders never change.** Every member gets the list that the group was created with. A joiner is not on it, so no
  number of empty joiners can elect each other. A founder with an empty log does not stand once the membership differs.
- **Laggards get the stored snapshot.** A state machine offers one iterator at a time, and a transfer that drew on it
  would fight with compaction.
- **A failed sync is retried by writing again from memory.** Syncing again could succeed with the data gone.

## One log for a server, or one for a group

Bare writes from 3 servers of 15 groups, a 16 KiB batch per group each millisecond (737 MB/s). One 2 s run each, on a
32-core virtual machine with one ext4 disk. All figures on this page come from throwaway drivers, while builds and tests
shared the machine, so the tails are noisy.

| Files | Writes | p50 | p99 | Cores |
|---|---|---|---|---|
| One a group | Buffered, `fdatasync` | 3.1 ms | 128 ms | 3.4 |
| One a group | Direct, `O_DSYNC` | 4.2 ms | 89 ms | 2.6 |
| One a server | Buffered, `fdatasync` | 1.2 ms | 3.6 ms | 0.85 |
| **One a server** | **Direct, `O_DSYNC`** | **0.8 ms** | **3.0 ms** | **0.54** |
| One a server | Direct, to a growing file | 1.5 ms | 4.9 ms | 0.60 |

With 2 KiB batches the chosen row's p50 was 0.43 ms against 3.0 for a file a group; its p99 was 62 ms against 6.4 in
that run. The last row is why files are recycled, and filled with zeros first when the disk has time.

## What failed under load

The same load through `Raft` and `FileStorage`, in one process without sockets, with 150 MB of state in 12 of the groups:

- **A cap of 2 MiB on a sync.** Restarting one server filled the disk's queue with reads, each sync slowed, and the cap
  turned that into half the throughput: commits waited 23 s. A sync now takes all that waits, up to 64 MiB, and
  fewer threads read. (The changes in this list were measured together, not one by one.)
- **Snapshots in bursts.** All groups came due together and wrote 450 MB/s; the p99 reached 725 ms. They now take turns,
  oldest first, at a third of the log's rate.
- **Deleting large files.** Stalls of 240 ms coincided with the device's discards, so snapshot files are recycled too.
- **A wrong guess: the page cache for a busy log**, to spare catch-up its reads. At half load it cut the worst wait during
  a restart from 1.5 s to 0.47 s, but raised the steady p99 from 6 ms to between 9 and 13. With larger syncs and fewer
  readers, direct writes got that wait to 0.27 s.

After those changes, one run each, with percentiles over 5 s windows after the first:

| Log, state a depot | Commit p50 | Commit p99 | Snapshots | Disk in all | Restart after 2 s down | Worst commit meanwhile |
|---|---|---|---|---|---|---|
| 369 MB/s, 60 MB | 1.3 to 1.9 ms | 5.5 to 8.8 ms | 126 MB/s | 11 GB | 5.4 s | 266 ms |
| 737 MB/s, 150 MB | 1.9 to 10 ms | 8 to 50 ms | 230 MB/s | 28 GB | 20 s | 462 ms |

The aims at the higher load were 20 GB and a restart of a few seconds, and both are missed. They pull against the
snapshots' share: a shorter log means more snapshot bytes, on a disk that three servers already load with 1 GB/s.

## Slow restarts

A kill of two servers in `crash.toml` took 25.5 s to recover. Five of those were the outage, and that run's next event
cut off a server for six more just as the others returned, while the restart rule needed all three.

**The wrong guess was the disk.** In profiles of two restarted servers' first 9 s, the JIT compilers took 53 to 57% of the
CPU, the main thread (much of it loading classes) 8 to 10%, the depots' threads 9 to 10% and the log's readers 4%. But a
restarted member often won the election, and then its group waited while cold code replayed the whole log. Two changes:

- A leader that has yet to replay hands over to a verified member that has applied more. Who may win is unchanged.
- The least log for a snapshot falls after 10 s. It must still be three times the last snapshot.

Worst probe latency with 6,000 agents, 4,000 msg/s, 600 hops/s and 3 hosts, for a 3 s outage after 38 s of load. One run
each, on 16 cores that other work shared, with both changes together:

| Fault | Before | After | Load average, before and after |
|---|---|---|---|
| Two of three servers killed | 12.9 s | 11.3 s | 34, 32 |
| Every server and host loses power | 22.6 s | 26.3 s | 37, 69 |

So the first gain is small, and the second row shows none. In the first row a server still took 3 s to listen, of which
0.25 s went on reading the log, and then worked off the backlog with cold code. A class archive or an ahead-of-time cache
for servers is the next thing to try.

## Evidence

`RaftSimulationTest` runs groups of 1, 3 and 5 under loss, reordering, partitions, pauses, kills, power cuts, full, old,
empty and damaged disks, transfers, membership changes and snapshots. Seeds 1 to 20,000 pass (`-Dlog.seeds=1-20000`), and
the suite runs 300. It found four faults:

1. A deposed leader went on applying, so an entry could be applied first by a member that did not lead.
2. A read from disk returned entries that had been replaced in memory and not yet on disk.
3. A member that left and rejoined within a term was never caught up, since its attempt numbers began again.
4. With slow syncs, a laggard gained one small window a sync. The window now widens.

Of eight faults planted in the code, 3,000 seeds caught five. They missed counting an unverified member's ack, counting
a vote whose request did not name the voter's boot, and committing an earlier term's entry by itself. `CountingTest`
pins those three.

The design asked for a model of membership change and snapshots before they were built. The code came first, and
`models/membership.cpp` was written from it afterwards. It found no fault within small bounds, and catches five of six
planted ones; `models/README.md` has the bounds and the miss.

## A leader with an old map

Seed 7791 of commit `3eb0e17` left a depot without a leader for good. A server's replacement had finished, and leadership then went to a member
that had been down and still had the first map. It moved the group back toward that map, while the roster let the old server be switched
off. Nothing was lost, and the 20,000 seeds of earlier commits had not met it.

Asking the other members for their maps' versions would not do, since a majority can all have old ones. So the roll carries the version of the
map that last changed it, and a leader with an older map changes nothing. The version sits among the boot ids, under the empty name, which
keeps the stored format. Two cases left no version behind: a move that is cancelled before its first step, and one that an
earlier release finished. So each term's first roll now records the leader's map too, a group with a server leaving records every new map, and a
move is settled only once that roll has committed. Recording every map in every group would cost a roll in each whenever any host drains.

## A learner with the newest entry

A leader appended a learner's promotion and was cut off. Its successor's first roll reached only the learner's disk before a power cut of everything. Every
vote was then needed: the learner refused the old leader, who refused the others, and a learner never stood. `models/membership.cpp` had checked only
safety. With a check that someone can win, it finds a stall in 19,636 states.

Any member with a log may safely stand, if it counts only its roll's voters (894,264 states with power cuts, and no violation). The code lets a learner
do so only after a worse log has asked for its vote, so that learners do not lead in ordinary elections.

## Snapshots that could not be sent

A chunk ended only between items, so one agent could make it larger than a frame. Cutting chunks as they are written would have left the snapshots of 0.2.0
unsendable, so the transfer cuts them instead, and the files are unchanged. Either end holds one whole chunk in memory, as a restore must anyway.

The transfer also took 650 ms of silence for loss, and the follower dropped its draft whenever it stopped following. Now a frame without payload follows the
pieces, and the follower answers with what it lacks. A leader puts off its own next snapshot for a transfer only while that moves at least half as fast
as the log grows, so a hopeless one cannot fill its disk.

The simulator's snapshots fitted in one pull of 64 KiB, so no agent ever changed during one: removing a copy-on-write passed 600 seeds. With the pull's size
and pace seeded, seed 12 catches it.
