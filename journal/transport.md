# One thread for each node, and faults at the receiver

All figures are from a shared 32-core VM, on loopback, with other work running. Each is one short run.

## The loop

**Problem.** The I/O floor showed that packets and wake-ups are the cost. A node must therefore see all that has arrived before it answers, and nothing may change threads on the way.

**Options.** A stock Netty loop has no public hook for the end of a burst, and it catches a task's exception and carries on. `ManualIoEventLoop` lets our own thread run the poller, so we use that. A server has one port, so its handshake threads accept, and then move the channel to the member's loop. A dialler sends nothing until it is welcomed: that costs a round trip, but no bytes are in flight during the move, and a refusal has a reason.

| Measured | |
|---|---|
| Lateness of 0.1 to 2.5 ms timers | p50 0.09 to 0.18 ms, p99 under 0.4 ms |
| Echo of 40,000 small frames a second, a packet each | 0.6 to 0.8 cores at the server; at the client, 73% of the time was the kernel's |
| Echo of 200 MB/s | 0.7 cores |
| Waking a loop that has been idle for 12 ms, to do nothing | about 0.1 ms of CPU |
| A host's start, until its depot has accepted it | 1.0 to 1.5 s; 0.8 to 1.1 s with the class archive |

**Pacing** showed no gain on that echo (0.74 cores without, 0.77 with). Its 200 links leave about one frame for each link in a burst, so it saved wake-ups and no packets. It is kept for the floor's result, where a burst shares a commit.

**What failed.** The 200 MB/s echo collapsed at first, under ZGC and G1 alike. Half of the time went to the kernel clearing pages: on this VM, memory comes at 300 to 600 MB/s when first touched. A slow burst made the next one bigger, and its buffer grew into more fresh memory. It held once big bursts went into pooled pieces and the heap was touched in advance. We changed both at once.

The handler pool first sized itself by queue length times mean job time, which calls up dozens of threads for a long queue of quick jobs. Now a worker that is asleep in a job is replaced by two, and one that has run for a millisecond by one. Getting past 2,000 jobs that block all at once takes 0.2 s with warm threads, and 0.8 to 1.9 s if they must be started.

## Faults

**Problem.** Workloads need partitions, delay, loss and caps between processes on one machine, with no privileges.

**Options.** A proxy would add a hop to every timed message. Impairing what a process sends fails as soon as it is killed: its sockets close, and peers hear that through the partition. So each process impairs what it receives, above TLS, where the peer's name is known. The end of a stream queues behind its data. Only a bandwidth cap acts on the sender too.

| Asked for | Round trips seen |
|---|---|
| 20 ms each way | p50 40.9 ms, p99 44.6 ms |
| The same with 1% loss, a frame every 5 ms | p50 40.8 ms, p99 86.9 ms |
| 10 Mbit/s, for 2.5 MB | 2.04 s |

**Where it is kinder than a network.** A stream carries on within 10 ms of a partition's end, where TCP would wait out its backoff. Loss stalls a stream, but does not shrink its congestion window. Under a one-way cut an open link keeps flowing the other way, where TCP would stall for want of acknowledgments.
