# Where the grid's time goes

## The question that needs many machines

In [its first run](grid-0.7.0.md) the grid's calm p99.9 was 858 ms, over a floor of 187. That run could not say in which stage the slowest messages wait, or what their machines were doing.
A twentieth of the grid holds every bound, and one machine carries a sixth of its rate, so only the whole grid on 301 machines has this tail.

## Method

`grid.toml` ran whole: 20,000 hosts in 100 processes, 2,000,000 agents and 1,000,000 messages a second, on 200 servers. Each machine was a shared virtual one of 4 cores, whose traffic passes a tunnel on those cores.
The bench [times the stages](../docs/internals/bench.md) of one message in 32. `experiments/fleet/sample` reads each thread's time from the kernel every 5 s.

The limit on latency is the network's floor: four bare round trips, drawn from pings between the servers' machines during the same window. It counts no work and no disk.
The limit on CPU is the roofline of 34 µs a message, which adds today's logic to the least sockets, TLS and syncs that such traffic needs.

## The first table

On `2733684c`, once. All five checks held, at 1,001,217 messages a second. These machines were much noisier than those of the first run: a quarter had over 0.8 of a core withheld, and the worst 2.5.

| The calm minute, ms | Typical (p40 to p60) | Slowest 1% | Slowest 0.1% |
|---|---|---|---|
| **The limit**, at p50, p99 and p99.9 | 32 | 168 | 295 |
| **Measured**, at the same | 98 | 4,952 | 23,511 |
| Mean wait of the sender to run, with any hop | 1 | 7,133 | 24,642 |
| Its turn commits | 34 | 212 | 152 |
| Delivery, with any hop of the receiver | 38 | 5,597 | 5,227 |
| The receiver's turn commits | 25 | 347 | 104 |

| Phase, s | Bound | Half done | 99% | The last |
|---|---|---|---|---|
| Agents answer after their leader is killed | 1 | 0.9 | 1.0 | 4.8 |
| Agents leave 1,000 drained hosts | 5 | 2.4 | 13.7 | 14.6 |
| Agents answer after a region's blackout | 10 | 28.7 | 35.3 | 42.4 |

This run did not record the 90% mark of those phases.

| In the calm minute | A leader's machine (146) | A hosts' machine (100) |
|---|---|---|
| Cores computing, outside the kernel | 0.98 | 0.60 |
| Cores in the kernel, mostly sending | 1.25 | 0.96 |
| Cores withheld by the hypervisor | 0.42 | 0.64 |
| Cores idle | 1.35 | 1.80 |
| Of the busy cores, the tunnel's and other threads that are not Hopmail's | 1.25 | 0.94 |
| Its busiest thread computes | 36% | 25% |
| That thread is in the kernel | 10% | 12% |
| That thread waits for a core | 21% | 14% |
| That thread waits for frames, or its core is withheld | 33% | 49% |
| The disk has work | 28% | 0% |
| TCP segments a second | 26,200 | 17,400 |

Servers took 160 µs a message, which is 4.7 times the roofline, and the tunnel about 200 more.

| Where messages of over 250 ms lost most of their time | Leaders in calm | Their share | Leaders in the blackout | Their share |
|---|---|---|---|---|
| A slower machine: over a core withheld | 13 | 51% | 11 | 21% |
| More work: two depots on one server | 4 | 18% | 19 | 40% |
| Half a core to one withheld | 17 | 8% | 16 | 14% |
| A leader of under 8 s | 3 | 4% | 5 | 3% |
| A fit machine, waiting for others | 99 | 17% | 69 | 20% |

## What followed from it

- **The tail is a few full leaders.** Their threads ran 45% of the time and waited for a core 43%, and their hosts' timers waited for up to 90 s. Meanwhile 25 idle servers were fit.
  So [placement](placement.md) must see withheld time, and never leave two depots on a server.
- **Leaders are full of packets,** and not of messages. So a full leader now [stretches its gaps](stretched-gaps.md), and the mesh needs fewer links.
- **The typical message waits for gaps.** Of its 98 ms, 32 are the network's, and about 45 the cadence's.

## The questions of the second run

1. Does the tail end, now that placement sees withheld time, full leaders stretch their gaps, and depots keep address books?
2. Do [relays](relays.md) pay? They need 64 servers, and their gain is in packets, which cost little on one machine.

Sets of machines differ more than any change does. So the load goes on for 140 s after the file's end, and `experiments/fleet/switches.patch` changes one setting every 20 s.

## The second table

On `362398ec` with that patch, once, on other machines that were about as noisy. All five checks held for 440 million messages, at 999,646 a second. The driver had half of its cores withheld.

| The calm minute, ms | Typical (p40 to p60) | Slowest 1% | Slowest 0.1% |
|---|---|---|---|
| **The limit**, at p50, p99 and p99.9 | 27 | 113 | 205 |
| **Measured**, at the same | 110 | 2,521 | 9,486 |
| Mean wait of the sender to run, with any hop | 1 | 3,903 | 10,362 |
| Its turn commits | 36 | 160 | 157 |
| Delivery, with any hop of the receiver | 48 | 1,415 | 1,113 |
| The receiver's turn commits | 25 | 91 | 49 |

The calm tail fell by more than half, but is still 46 times the limit. After the blackout it was **worse** than in the first table: the last window's p99.9 was 47.7 s against 9.4.

| Phase, s | Bound | Half done | 90% | The last |
|---|---|---|---|---|
| Agents answer the bench after their leader is killed | 1 | 7.5 | 8.0 | 8.7 |
| Agents leave 1,000 drained hosts | 5 | 2.0 | 3.0 | 6.8 |
| Agents answer the bench after a region's blackout | 10 | 33.6 | 37.2 | 45.0 |
| The dark region's senders run again | | 4 | 8 | Not recorded |
| The same in the first table | | 8 | 11 | Not recorded |

The first and third rows mostly time the driver. The killed leader was replaced in 0.24 s, and its successor's late messages ended within 2 s. The blackout's 411,000 probes kept the driver's clients busy for 35 s,
although they now repeat less. That was not profiled. The last two rows count late messages whose senders arrived somewhere first, by the second in which they fell due.

| In the calm minute | A leader's machine (154) | A hosts' machine (100) |
|---|---|---|
| Cores computing, outside the kernel | 0.95 | 0.55 |
| Cores in the kernel, mostly sending | 1.15 | 0.93 |
| Cores withheld by the hypervisor | 0.40 | 0.61 |
| Cores idle | 1.50 | 1.91 |
| Its busiest thread computes, is in the kernel, and waits for a core | 36%, 9%, 17% | 23%, 11%, 13% |
| The disk has work | 24% | 0% |
| TCP segments a second | 21,800 | 15,300 |

| Where messages of over 250 ms lost most of their time | Leaders in calm | Their share | Leaders from 240 s on | Their share |
|---|---|---|---|---|
| A slower machine: over a core withheld | 6 | 22% | 13 | 66% |
| Half a core to one withheld | 28 | 27% | 25 | 18% |
| More work: two depots on one server | 3 | 20% | 1 | 1% |
| A leader of under 8 s | 5 | 17% | 1 | 1% |
| A fit machine, waiting for others | 95 | 12% | 100 | 12% |

### Each setting by itself

Each row is 15 s of the same cluster, in the order in which they ran. The figures are means over leaders' machines, and over each second's percentiles.
A few depots were working off the blackout's backlog throughout, so the tail fell from row to row whatever the setting, and says nothing.

| Setting | Busy cores | Segments with servers | With hosts | p50, ms | p90 | Busy cores, over all 200 servers |
|---|---|---|---|---|---|---|
| Relays, 8 ms | 2.13 | 9,281 | 11,007 | 101 | 264 | 1.93 |
| **The default** | 2.17 | 12,876 | 11,254 | 109 | 256 | 1.81 |
| No stretch | 2.25 | 14,437 | 12,163 | 96 | 253 | 1.88 |
| Relays, 14 ms, and hosts' gaps doubled | 1.99 | 9,205 | 8,954 | 111 | 228 | 1.82 |
| Relays, 8 ms | 2.12 | 9,626 | 11,231 | 92 | 223 | 1.92 |
| Address books not consulted | 2.17 | 13,498 | 11,164 | 104 | 228 | 1.81 |
| **The default** | 2.14 | 13,183 | 10,937 | 98 | 207 | 1.79 |

- **Relays stay off.** They took 28% of a leader's segments with servers, where the simulator took 72% of its trunks' packets. That saved a leader 0.04 of a core and the median 7 ms, and cost the fleet 6% more CPU.
  Pairs fell back on their direct trunks 170,000 times in those 60 s.
- **The stretch** saved 9% of segments and 0.09 of a core, for about 7 ms at the median. Its gain in the tail could not be seen here.
- **Address books** cut second legs from 9.3% of mail in the first table to 2.6%, with 20 s of them switched off. That saves about 4% of segments with servers.

### Why the last were last

The logs showed two faults of placement, which `UnevenProcessorsTest` now has. Both were fixed before the third run.

1. **No member moved while its depot was behind.** Depot 139 stayed for three minutes on a server with two cores withheld, and its mail waited for up to 114 s. It moved 0.2 s after it had caught up.
2. **A leader that was to leave gave the lead at once to another old member,** and not to the newcomer that was to follow it. That member often led a depot already, and kept both for half a minute. One server led three.

## The questions of the third run

1. Do the two fixes to placement end the tail after the blackout, and shorten the calm one? Only 200 uneven machines show which of them turn slow, and how fast.
2. What keeps the driver's clients busy for 35 s after the blackout? They have lines to 180 groups and 411,000 calls, which no run on one machine has. The driver runs with a flight recording.

## The third table

On `85174506`, once, on machines as noisy as before. All five checks held for 300 million messages, at 999,732 a second.

| The calm minute, ms | Typical (p40 to p60) | Slowest 1% | Slowest 0.1% |
|---|---|---|---|
| **The limit**, at p50, p99 and p99.9 | 26 | 144 | 1,228 |
| **Measured**, at the same | 98 | 1,170 | 6,468 |
| Mean wait of the sender to run, with any hop | 1 | 2,142 | 6,982 |
| Its turn commits | 33 | 164 | 165 |
| Delivery, with any hop of the receiver | 42 | 741 | 1,387 |
| The receiver's turn commits | 23 | 96 | 64 |

The floor's p99.9 was 289 to 357 ms in the other windows. The two fixes did end the tail after the blackout: the last window's p99.9 fell from 47.7 s to 3.2, and the bystanders' from 32 s to 7.1.
Only one or two servers led two depots outside the blackout.

| Phase, s | Bound | Half done | 90% | The last |
|---|---|---|---|---|
| Agents answer the bench after their leader is killed | 1 | 3.5 | 3.9 | 4.5 |
| Agents answer the bench after a region's blackout | 10 | 46.8 | 55.6 | 65.0 |

| Where messages of over 250 ms lost most of their time | Leaders in calm | Their share |
|---|---|---|
| A slower machine: over a core withheld | 12 | 67% |
| Half a core to one withheld | 22 | 13% |
| A leader of under 8 s | 3 | 9% |
| More work: two depots on one server | 1 | 0% |
| A fit machine, waiting for others | 102 | 9% |

The last were last because a depot needed 20 to 50 s to [leave a starved leader](stopovers.md). The guess about the driver was wrong: its clients used only two cores in all, so they were waiting and not computing.

## The questions of the fourth run

1. Do [stopovers](stopovers.md) shorten the tail? The simulator has no model of what a second depot costs a real machine, nor of how withheld time comes and goes.
2. Do clients now reach their agents within seconds of a blackout?

## The fourth table

On `2d749eae`, once. All five checks held for 300 million messages, at 1,000,102 a second. **These machines were the quietest of the four tables:** a server had 0.26 of a core withheld, against 0.52 in the third table.
So most of the gain below is the machines', and the run cannot say how much is the stopovers'.

| The calm minute, ms | Typical (p40 to p60) | Slowest 1% | Slowest 0.1% |
|---|---|---|---|
| **The limit**, at p50, p99 and p99.9 | 16 | 50 | 90 |
| **Measured**, at the same | 78 | 197 | 326 |
| Mean wait of the sender to run, with any hop | 1 | 7 | 48 |
| Its turn commits | 26 | 74 | 101 |
| Delivery, with any hop of the receiver | 33 | 109 | 180 |

The calm p99.9 is 3.6 times the limit, and the longest wait was 3.1 s.

| Phase, s | Bound | Half done | 90% | The last |
|---|---|---|---|---|
| Agents answer the bench after their leader is killed | 1 | 0.83 | 0.89 | 1.01 |
| Agents leave 1,000 drained hosts | 5 | 1.7 | 2.4 | 3.5 |
| Agents answer the bench after a region's blackout | 10 | 13.4 | 16.5 | 22.1 |

The first row no longer counts [the start of the bench's clients](busy-clients.md). The last was 47, 56 and 65 s before clients were changed, on the noisier machines.

| In the calm minute | A leader's machine (141) | A hosts' machine (100) |
|---|---|---|
| Cores computing, outside the kernel | 0.94 | 0.55 |
| Cores in the kernel, mostly sending | 1.28 | 1.01 |
| Cores withheld by the hypervisor | 0.17 | 0.39 |
| Cores idle | 1.61 | 2.05 |
| Its busiest thread computes, is in the kernel, and waits for a core | 38%, 9%, 15% | 23%, 11%, 14% |
| The disk has work | 21% | 0% |

| Where messages of over 250 ms lost most of their time | Leaders in calm | Their share | Leaders from 135 to 200 s | Their share |
|---|---|---|---|---|
| A slower machine: over a core withheld | 0.6 | 9% | 2 | 7% |
| Half a core to one withheld | 7 | 33% | 9 | 4% |
| More work: two depots on one server | 0.2 | 2% | 9 | 33% |
| A leader of under 8 s | 0.8 | 9% | 6 | 16% |
| A fit machine, waiting for others | 131 | 44% | 105 | 37% |

In the calm minute 12 servers had over a core withheld at a time, and 0.6 of them led a depot. In the third table it was 11.5 of 32.

**The bystanders' p99.9 was worse than in the third table:** 14.2 s against 7.1. One depot was already behind when the blackout began, and stayed so under two leaders. And one fit server led two or three busy depots for 50 s.

## What stood in the way of 0.7.0

- **A leader needs about 2.2 cores, and the tunnel takes over half of them.** A machine with 1.5 of its 4 cores withheld cannot lead. In the last two runs, 4 and 17 of the 200 servers were like that at a time.
- **Which machines are slow changes within minutes.** Withheld time correlates at 0.8 with that of 20 s before, and at 0.4 with that of three minutes before. A depot now leaves a starved server in about 7 s, of which 3 go on briefing its successor.
  One depot in 140 that is behind for a seventh of the time already sets the p99.9.
- **A blackout leaves no room.** It leaves 160 servers for 140 depots, whose load has grown by a quarter. A group with a dark member is not given a new one, since it has no vote to spare. So some servers lead two depots until the region returns.
- **The typical message spends about 45 ms in gaps,** which is the price of halving its packets. So it cannot come within twice the floor while packets cost 60 µs each.

## The question of the fifth run

[Half of the grid](worst-week.md) now hands a depot over cheaply, and holds hops into a dark region. Does the whole grid's blackout, which leaves 160 servers for 140 depots, now end in 10 s and spare its bystanders?

## The fifth table

On `4c21a33e1`, once. All five checks held for 300 million messages, at 999,389 a second. A server had 0.26 of a core withheld, as in the fourth table, but **the network's floor was twice as high.**

| The calm minute, ms | Typical (p40 to p60) | Slowest 1% | Slowest 0.1% |
|---|---|---|---|
| **The limit**, at p50, p99 and p99.9 | 27 | 93 | 201 |
| **Measured**, at the same | 89 | 295 | 916 |
| Mean wait of the sender to run, with any hop | 1 | 86 | 480 |
| Its turn commits | 31 | 121 | 170 |
| Delivery, with any hop of the receiver | 33 | 206 | 434 |
| The receiver's turn commits | 25 | 116 | 152 |

The calm p99.9 is 4.6 times the limit, and was 3.6 times in the fourth table.

| Phase, s | Bound | Half done | 90% | The last |
|---|---|---|---|---|
| Agents answer the bench after their leader is killed | 1 | 3.4 | 3.5 | 3.8 |
| Agents leave 1,000 drained hosts | 5 | 2.5 | 3.6 | 4.3 |
| Agents answer the bench after a region's blackout | 10 | 14.0 | 15.6 | 18.1 |

Bystanders' p99.9 fell from 14.2 s to 4.2, and the blackout's recovery from 22 s to 18. Both miss their goals of 2 and 10. **The kill's recovery rose from 1.0 s, which was not traced.** The longest wait of mail that was due at 62 s was 2.0 s.

| In the calm minute | A leader's machine (148) | A hosts' machine (100) |
|---|---|---|
| Cores computing, outside the kernel | 1.00 | 0.67 |
| Cores in the kernel, mostly sending | 1.39 | 1.22 |
| Cores withheld by the hypervisor | 0.16 | 0.28 |
| Cores idle | 1.45 | 1.83 |
| Its busiest thread computes, is in the kernel, and waits for a core | 38%, 11%, 21% | 26%, 14%, 18% |
| The disk has work | 25% | 0% |

| Where messages of over 250 ms lost most of their time | Share in calm | Share from 135 to 200 s |
|---|---|---|
| A slower machine: over a core withheld | 23% | 5% |
| Half a core to one withheld | 10% | 13% |
| More work: two depots on one server | 25% | 30% |
| A leader of under 4 s | 15% | 8% |
| A fit machine, waiting for others | 27% | 43% |

**The last 20 s had a p99.9 of 9.4 s, against 0.65 in the fourth table, and the planner caused it.** It had a depot whose mail was not late stop over at a server that was taking another, and the copies off that server then took 15 s.
[Such a depot no longer stops over](one-rule-for-leaders.md#on-the-whole-grid). That change has run on half of the grid only.

## What stands in the way

- **No machine here can lead two depots of the grid,** and a blackout gave 15 to 19 of them two for 40 s. A group with a dark member gets a new one only once its mail is late.
- **A takeover's late messages had a median of 7,000 at servers that had led before,** where half of the grid has 32 to 480. Many of those servers led another depot. The rest were not traced.
- **A rescue moves every agent's state,** 400,000 of them in one blackout. [A rescue without a parcel](rescue-without-a-parcel.md) is designed.
- **A leader's thread is busy or waiting for 70% of the time,** so its gaps shrink little. [Its sockets could go to another thread](sockets-off-the-leader.md).
