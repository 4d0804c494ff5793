# Thousands of hosts on one machine

A host's process takes about 120 MiB and 0.046 cores, so trying a fleet took a fleet of machines. The bench now lets hosts share processes.
This entry also covers what else changed for runs on hundreds of machines.

## Hosts that share a process

| Option | For | Against |
|---|---|---|
| A process for each host | It is the real thing | A few hundred hosts fill a machine |
| A stand-in that speaks the hosts' protocol | Cheapest | It is a second host to keep right, and would hide the real one's bugs |
| Real hosts on shared threads, inside the runtime | A prototype did this. Servers spent 575 µs and 9.4 segments on a message, against 531 and 9.5 with separate processes | Test code on every host's class path. A fault struck the whole process |
| **Real hosts on threads that the bench lends them** | The same hosts. The runtime has one small class, `LentThread`, and the rest is in the bench | Killed hosts return with warm code |

With 1,200 hosts in two processes, each took 0.9 to 1.5 MiB and under 0.001 cores at a light load.

A pause takes the host's sockets off the thread's poller, as moving a node between threads already did. So the kernel's buffers fill, as those of a stopped process do.
When it resumes, the sockets are polled before its timers run.

The prototype let 32 hosts of a process join at a time. Our first version let all join at once. Then 1,200 hosts on four cores started in 25 s, but 4,000 had not all joined after 300 s.
We did not trace that, and so many may not fit those cores even when idle. The first start is not measured, so it now lets 100 join for each core, and 1,200 take 27 s.
Hosts that an event has stopped still return all at once.

## Settling

A run of `grid.toml` on 200 servers carried its full rate, but never went quiet, and the bench did not say what it waited for. Reading the code gave two faults of the bench:

- Each look needed all 200 leaders to answer within 900 ms, over 1,200 links that also carried a poll each second.
- It never asked a member that was leaving its group, although such a member may still lead.

A look now uses the roll call of `hopmail status`, which has neither fault. What it demands of the answers is unchanged. A longer look cannot hide work, because any turn during it fails it.

**We have not shown that either fault caused that run's failure.** We tried 200 depots on four cores. In one run the quick poll counted no turns at all during the load, and the new look settled in 8 s.
In another the machine was less busy, and the old look settled too. So the bench now prints what it waits for every five seconds, and the next large run will tell.

## Dead time

| In the grid's run | Change | Measured |
|---|---|---|
| 31 s were allowed for waking 2 million agents, as on one machine | The allowance is for each server's machine, so 10 s | Not at that size |
| Creating them took 53 to 69 s, with 8,192 calls in flight | 100 calls for each server | Not at that size |
| The bench used 140 cores in the load's first 10 s | Its 40,000 links between servers' machines are dialled during the start. Only the coordinator has the optimising compiler | On 11 loopback machines, the compiler's change took the bench from 0.98 to 0.56 cores over the first 20 s, in one run each |
| The report came half a minute after the check | It is printed before the clean-up | |

## The network's floor

The bench's own calls between machines pass TLS and three threads. Timing those would have raised the floor, and so flattered Hopmail. The pings have one thread and plain TCP, like `experiments/fleet/round-trip.c`.
