# Limits under stress

A model ran the suspicions that 0.5.0's testers had left, once each, on three servers and two hosts that shared crowded cores. Servers had 512 MiB of heap, or 1 GiB for the timers.
The scripts were variations on `faults/lib/stress_more.py`, and were not kept.

| Suspicion | Run | Result |
|---|---|---|
| Outcomes' texts fill the heap while they wait | A gateway refused about 200,000 commands with a page of 2 KB, and their 2,000 agents were paused | A `memory` alert, and 171 MiB of live heap. A group was shown as stalled for a time. No server ended, and a sound agent answered |
| Churn leaks | For five minutes, eight rounds of 4,000 agents that retire at once, 240 orders to hop on new connections, and a deploy | From round 3 to the end, a server went from 21 to 23 MiB and from 222 to 225 files. A host stayed at about 10 MiB and 108 files. A slow leak would not show |
| Agents that multiply mail end servers, or stay stuck | Two agents answered each letter of 20 KB with two, on disks of 1,500 MB | They were held with 886 MB of disk and 63 MiB of heap in use. A bystander answered, and a deploy cleared it all |
| Timers are slow after a host's kill | 40 agents with 10,000 due timers each | 311,000 fired in 203 s, and it was no faster without the kill. By reading, `Memory.nextTimer` looks at every timer each time |
| Held timers wait on after memory is freed | Six agents filled heaps of 512 MiB, and two others' timers were held. Four rounds, two with a kill | They fired 1 and 4 s after the six removed their state, and 32 and 33 s after they retired. A retired agent stays for 30 s to answer its callers |
| A running host is shown as down on a thin line | 90 s of 4 MB/s of mail, on servers' lines of 10 Mbit/s with a queue of 1 ms | No host was declared down |
| Idle sockets use up a server's files | 1,000 at each server, whose limit was 1,024 | All three reached it and none ended. A new caller was answered after 8 s |
| | 300, with a limit of 256, of which a server needs about 220 itself | None ended, but no new caller was answered in two minutes. They served again once the sockets were closed |
| A host that can open no file misses a deploy | Its limit was 3 during a deploy, and for 10 s more | It ran the new code afterwards |

Agents that multiply mail have to stop somewhere, since disks are finite and no acknowledged mail may be dropped.
