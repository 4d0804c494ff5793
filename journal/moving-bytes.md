# Moving bytes

## The problem

Between its sockets and its log, a server made a fresh array for each log entry on each member, and two for each batch of mail between
leaders. Those were 1.6 KB of the 5.1 KB that it allocated for a message of `chains.toml`. Each packet also passed Netty's TLS handler, with
a pooled buffer and a promise, which was 45% of a quiet host's profile.

All figures are from 8 cores of a 32-core virtual machine whose load average was 30 to 100. **Trust shares and counts, not times.**

## The roofline

| Bare, with warm caches, best of 40 | µs |
|---|---|
| Encrypting and decrypting a record of 300 B, through the engine | 1.0 |
| The same for 16 KiB | 3.5 |
| CRC-32C of 16 KiB | 0.35 |
| Copying 16 KiB | 0.10 |

By arithmetic, a message of `chains.toml` puts about 1.7 KB through TLS and 1.1 KB through the checksum. That is 0.4 µs, and ten copies of it all are 0.1 more.
So bytes are cheap, and no other cipher library could gain much. What costs is each packet, sync and wake-up. By the code, a commit wakes threads about 13 times.
On this machine a third of the kernel's time goes to switching between them.

## The changes

| Change | Gain by itself |
|---|---|
| `net/TlsConnection` drives the engine through buffers that a loop's links share, and writes to the socket itself. Frames are read where they were decrypted | Hosts 32% less CPU, depots' threads 15%: the table below |
| A follower decodes entries in place, and each member copies them into arrays that it uses again (`log/EntryArrays`) | 19% of what servers allocated, by the profile |
| Circuits' bytes pass between threads in blocks that are used again (`link/TrunkInbox`) | 10% of it |
| Bulk frames are encoded straight into their lane | One copy of each large entry for each follower. Not timed |
| Evidence of a sync is one store into a mapped file | A system call for each sync of each member, about 1% of servers' samples |

| 12 hosts, 4,800 messages a second, cores in two alternating runs | `804447b` | With `TlsConnection` |
|---|---|---|
| Hosts' threads | 1.68, 1.54 | 1.12, 1.06 |
| Depots' threads | 1.60, 1.48 | 1.35, 1.27 |
| Exchanges' threads | 0.39, 0.35 | 0.33, 0.29 |

A slice in a frame is valid only while the frame is received, and an entry only while it is applied. The simulator uses the same arrays again,
and its disk reads an entry as late as a real one may, so whoever keeps one too long soon reads another's bytes.

## What is left

Servers on `chains.toml` with 40,000 agents, near saturation, without the compilers. The later build has the depot's own changes too, and ran at 250,000
a second against 157,000. Each column is one profile.

| µs a message | `bd02d13` | `b46b67b` |
|---|---|---|
| Sockets and wake-ups in the kernel | 2.4 | 1.8 |
| The log's writer | 1.3 | 1.1 |
| TLS | 1.4 | 0.9 |
| Netty, the loops, and copies to and from TLS | 1.8 | 0.9 |
| Queues, circuits and coding frames | 2.4 | 0.9 |
| **Moving bytes** | **9.3** | **5.7** |
| All else | 14.9 | 11.8 |

On an eighth of `steady.toml` the kernel alone is 29% of the servers' time. On a quiet host it is 27%, TLS 15%, and Netty's polling and reading 8%.

## What failed

| Idea | Result |
|---|---|
| Reading a socket past Netty's pipeline too (`experiments/speed/direct-reads.patch`) | Reading fell from 5.5% of a quiet host to 4.1%, which does not pay for a second path |
| 4 MiB of spare arrays for a log, and 16 blocks for a thread | At saturation, misses were a sixth of what servers still allocated. They now keep up to 12 MiB and 128, and shed a quarter every second or two. That was not measured again |

Not built: BoringSSL without Netty's engine around it. That wrapper is 5% of a quiet host, but the interface below it is Netty's internal one.
