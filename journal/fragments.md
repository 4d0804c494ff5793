# Large frames on narrow lines

## The problem

A link was one queue of whole frames, and silence was counted between frames. So a frame that took long to cross held
up every heartbeat behind it, and was itself taken for silence. Queues were bounded by dropping frames between groups
past 96 MiB, and by closing a link past 160 MiB. The simulator saw none of it: its links had no bandwidth, and it did
not run the links that servers share.

Single runs on one busy machine, with the same seed. The first is `workloads/narrow-hosts.toml`, the second `workloads/large-turn.toml`.

| | 0.2.0 | With fragments |
|---|---|---|
| **Messages of 1 MiB to hosts at 2 Mbit/s** | | |
| Hosts declared down | 6 | 0 |
| Small mail, p50 and p99 | 5.7 s, 27 s | 9 ms, 133 ms |
| Large mail, p50 (the line needs 4.2 s) | 11.9 s | 4.4 s |
| **Turns of 16 MiB, servers at 100 Mbit/s** | | |
| Large turns, p50 and worst | 18 s, 30 s | 4.5 s, 6.5 s |
| Elections | Not counted by its bench | 0 |
| Small mail, p99 | 1.5 s | 5.6 s |

The last row is worse, and no link can mend it. A log is in order, so its depot's other turns wait until a large entry
has reached a follower. Before, the entry was presumably lost with its leader, which let them pass.

## The choice

Each link has three lanes: control, ordinary and bulk (`link/FrameQueue`). A frame over 16 KiB goes to the bulk lane, in
fragments. One large frame is sent at a time, so a receiver joins only one, and can refuse it by its first fragment.

- **A frame whose key is in the bulk lane is held aside, not queued there.** In the bulk lane it would wait for other
  keys' bulk too, and a busy key would never get out again.
- **Both priorities and signs of life.** A heartbeat cannot pass what the network already holds, so part of a frame
  counts too. Its receiver answers with a receipt, so that a client that uploads does not repeat its call.
- **The kernel holds 16 KiB unsent** (`TCP_NOTSENT_LOWAT`). Without it, a control frame was not among the first MiB that
  a stalled reader got. Writes start at one fragment and double while the socket takes them whole.
- **One trunk for each pair of servers, not two.** The second kept mail from waiting behind parcels, which lanes now do.
  With two, a circuit's halves could lose one and not the other.
- **Credit for each circuit**, 4 MiB a lane, so a stuck member's frames wait at their senders. Each half has a number and
  each lane an offset, so any loss ends the circuit at both ends.
- **An empty `Append` keeps its place**, since one that passed entries would be rejected. `Heartbeat` passes instead.

Not built: a TCP connection for each lane, which would double a fleet's handshakes and cannot keep a key's order; and
bulk frames that take turns, which would finish them all late and have a receiver join many at once.

With lanes and signs of life removed, the tests of both cases in `NarrowLineTest` fail, as does that of a client's upload.

## The cost

A small frame is encoded in place as before, and its header on a socket is 2 bytes, not 4. On a circuit it gains that
header, and each batch gains the circuit's numbers. A large frame is copied twice more.

Before and after ran side by side on a machine with two to five times as much work as cores, so differences under a tenth mean little.

| Cores of servers, hosts | Before | After |
|---|---|---|
| 40,000 messages a second of 256 B, three depots | 2.85, 0.62 | 2.82, 0.63 |
| The same, but the runs began 40 s apart | 3.12, 0.64 | 2.71, 0.59 |
| 30,000 a second of 1 KiB, one depot | 2.67, 0.63 | 2.87, 0.63 |
| The same again | 2.41, 0.66 | 2.58, 0.66 |
| The same with the machine swamped: both fell behind and held elections | 2.80, 0.41 | 2.28, 0.38 |

| Both ends' CPU for a burst and its answer, µs, three runs | Before | After |
|---|---|---|
| One frame of 300 B | 58, 57, 63 | 43, 74, 69 |
| Fifty of them | 59, 78, 70 | 68, 135, 72 |
| One of 45 KB | 110, 133, 92 | 95, 177, 120 |
| One of 500 KB | 883, 919, 854 | 939, 1,177, 984 |

So no cost to small frames shows above the noise, and large ones cost about a tenth more. Lifting the kernel's limit and
always writing 256 KiB gave 121, 181 and 104 for 45 KB, and 937, 1,055 and 912 for 500 KB, so the copies are the likelier cause.

## The bench's narrow line

Its cap was applied by the receiver, behind megabytes of loopback buffer, where nothing can pass. Senders now pace each
link to the peer's cap, and a capped socket's receive buffer is 128 KiB. So a run of 0.2.0 and one of today meet
slightly different lines.

## Left as it is

- A large frame waits for all earlier large frames on its link.
- Without epoll, as on macOS, the kernel's buffer is not limited, so a control frame may wait for all of it.
- Control frames need no credit. They are bounded by what they answer.

## A loop that changes threads

Netty's `ManualIoEventLoop` takes its thread once, and its methods are final, so a host's handover overwrote a private
field. `net/SteppedEventLoop` is the same loop on Netty's public `IoHandler`. It does the same work in a step; it was not timed by itself.
