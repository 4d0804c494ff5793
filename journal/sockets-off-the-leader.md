# Hosts' sockets on another thread than the leader's

This is a design. Nothing of it is built.

## The problem

A depot's leader has one thread, which also reads, decrypts, encrypts and writes every host's link. Trunks are on the exchange's thread already.
After a black start that thread sets the pace of the drain, while its machine has 1.4 cores idle. In calm it decides how far [gaps may shrink](shrinking-gaps.md).

## The profile

One depot had 143 hosts and 7,500 messages a second, as on the fleet, with gaps free to shrink. Three servers and the hosts shared three cores, with logs in memory.
`perf record -e cpu-clock -F 999 -g` ran once for 15 s, on servers started with `-XX:+PreserveFramePointer`. A sample counts for its innermost known frame. The leader shared the exchange's thread, which took 0.31 of a core.

| Share of the thread | Leader | A follower |
|---|---|---|
| The kernel sends | 21% | 8% |
| The kernel reads | 6% | 2% |
| Sockets and TLS, outside the kernel | 18% | 12% |
| Polling and sleeping | 6% | 19% |
| Frames and their queues | 7% | 6% |
| The depot and its log | 36% | 44% |
| The rest | 6% | 9% |

The first three rows are 45%. They include the log's trunks, which cost the two followers a sixth of the leader's time together. Taking that off leaves **about 30% for hosts' sockets.**
That agrees with the 31% of [a full leader](cadence.md#what-each-part-gains). On the fleet, the kernel alone is 10 of the thread's 46 points in calm, and 7 of 46 after a black start.

## What it could gain

These are estimates from those shares, with no cost for the handoff.

| | Today | At best |
|---|---|---|
| A calm leader's thread on the fleet | 47% | 33% |
| A drain, over the load | 1.5 to 1.8 times | 1.9 to 2.3. Packets are fuller then, so sockets are only about a fifth |
| The median | 44 ms | No less. A bolder aim for the gaps gained nothing there, and two more handoffs add 1 to 2 ms |
| The machine's CPU | | More, by a thread's wake-ups |

So it buys room for a slow machine or a backlog, and only where a core is idle. With half its cores withheld, a machine would gain little.

## The design

```
 hosts ── sockets, TLS ── uplinks' thread ══ two rings of plain bytes ══ the leader's thread
```

| Question | Proposed | Why not otherwise |
|---|---|---|
| Where is the cut? | Under `StreamLink`. Frames, queues, priorities and gaps stay with the leader. Only `TlsConnection` and the channel move | Turns are read in place, and a queue's backlog decides what may be sent next |
| How do bytes pass? | One ring each way for the whole depot, of records with a link's number. The leader publishes once in a burst | A queue or a wake-up for each link would cost as much as the packet |
| Which thread? | One for each server, which serves only depots that have left the exchange's thread | The exchange has 0.3 of a core's work, and every group's heartbeats |
| When? | `ThreadSharing` moves a depot's sockets there while its own thread is over 70% busy, and back under 40%. `SocketWatch` already lets a socket change its poller | A light leader would pay wake-ups for nothing |
| Backpressure | Bytes in the ring count in `unwrittenBytes`, until the other thread reports them written. A link has one write under way, as now. Reading stops while the inward ring is full | Otherwise a command could not pass bulk |
| Silence | A host is heard when its bytes are read, and not when the leader gets to them | A full leader must not take its own queue for a host's failure |
| Closing | It is a record in the ring, after the link's last bytes | No frame may follow the news of its link's end |

No frame or record changes, so it needs no level. The simulator would not see it, so it needs tests on real sockets: a move in the middle of a TLS record, a full ring, and a link that closes on both threads at once.

## What to try first

Move only the writes. They are two thirds of the kernel's part, and need neither the rule on silence nor the inward ring. Switch it within one run of black starts, and keep it only if the drain gains a tenth.
