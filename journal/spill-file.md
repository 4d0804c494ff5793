# Backlog goes to a file that is only a cache

**Problem.** All waiting mail lay in servers' heaps. With heaps of 512 MiB, 123,000 messages of 1 KiB for a dark region stopped creations and timers in healthy ones.

## Options

| Option | Why, or why not |
|---|---|
| Leave payloads in the log | A server's groups share segments, so one letter would pin them all. A small message is mostly its header |
| RocksDB | Native code that the simulator cannot drive, for queues that need no index |
| Durable runs that snapshots refer to | Snapshots would not rewrite a backlog, and a restart would not read it. But runs would need syncs, a format, repair, and a place in transfers and backups |
| **A cache, rebuilt from the snapshot and the log** | None of that. The price is disk: about five times the backlog, and a restart that reads all of it |

## Choices

- **No head or tail stays in the heap.** The first sketch kept both for each queue, with runs of 16 KiB. Ten senders and 2,000 receivers would then keep 640 MiB. A queue now spills whole, and is read in place through a small cache of runs.
- **A depot spills only past its cache**, and only between log entries. So overload on a large heap never touches the disk, and no rule sees a block move.
- **Short runs are joined.** With many queues each spills a letter or two at a time, and the index would be a tenth of the backlog. A run is written again with the next while that makes it half as large again.
- **Segments are only appended to**, so a run needs no padding and no page is read in order to be written. Sparse segments are emptied as new runs are written.
- **Reads and writes block**, through the page cache. A refusal is then known at once, and timing changes no result. A disk that stalls its page cache stalls the member.
- **Damage restarts all of a server's members**, inside its process. A read may fail in the middle of a record, and a restart was the one recovery that was already tested from any point.
- **Snapshots keep their schedule.** One is taken when the log has grown to twice the last, or more, so writing them stays proportional to new mail.

## Wrong guesses

- A threshold of 4 KiB for each queue seemed small. But a sender with three letters for each of many receivers fills the heap while nothing is long. In a long outbox a queue now spills from 1 KiB.
- Each depot could bring 2 MiB back for its hosts, whatever its cache. That was a quarter of a simulated server's budget, and is now 256 KiB or the cache.
- A full disk was tried on every tick, which copied a large entry a hundred times a second.
- The simulator compared members' snapshots byte for byte, and 12 of 13 seeds failed: a snapshot's items show what had spilled. Its meaning does not, so the check now restores it first.

## Runs

`faults/memory/dark-region`, with heaps of 512 MiB, a leader's kill and a power cut. All six processes shared three cores of a busy machine, so these show correctness and not speed. Each is one run.

| Backlog | Receivers | Came, a second | Bystanders' p99, lit and dark | After the power cut | Drained, a second |
|---|---|---|---|---|---|
| 540 MiB | 200 | 9,400 to 10,000 | 113 and 76 ms | 16 s | 30,000 |
| 3,094 MiB | 2,000 | 7,400 to 9,000, and 7,300 while lit | 354 and 588 ms | 60 s | 22,000 |

Nothing was refused, and every message was handled once and in order. The larger run failed the script's limits on both rates. Each server's spill file reached 4.8 GB, its log 4.4 GB and its snapshots 3.8 GB.
The file was half as large again as the backlog, since short runs that have been joined leave holes.

`--full MIB=1024` ran once at `89ad28da`, on twelve cores of that machine. 1,033 MiB came at 9,945 messages a second or more, nothing was refused, and bystanders' p99 went from 4 to 7 ms.
The servers had caught up 3 s after the leader's kill, and 8 s after the power cut. The backlog drained in order at 35,500 a second, so **the run failed** the limit of 50,000. The cause was not traced.
The full 5 GiB has not been run, for lack of disk.

A later profile found the cause. With 2,000 mailboxes draining in turn, the cache never still had a mailbox's run, so each member read and checked 32 KiB for each letter of 1 KiB. That was two thirds of a depot's thread.
A mailbox now brings further letters back with the one that it needs, up to a 512th of the room that is left for that. In `SpilledDrainTest`, 80,000 letters had taken 75,279 reads, and now take under 20,000.
A leader also no longer reads a letter for which its host has no room. With both changes the same script passed on four cores: the backlog drained at 63,000 a second.

In `faults/memory/one-long-queue MIB=1000`, 1,036,000 messages waited for one receiver on heaps of 384 MiB. With 128 MiB, `backup verify` took 10 s and the restore 54 s.
All three servers then found their spill files damaged and rebuilt, and the queue drained in order in 43 s.
