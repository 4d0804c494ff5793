# Climbing to 5,000 hosts

The machines and the latest figures are in [docs/measurements/fleet.md](../docs/measurements/fleet.md), and [earlier runs](#earlier-runs) are at
the end. Every comparison here is of single runs, and several changed more than one thing, so causes are likely and not
proved.

## Packets, and not bytes, set the latency

**How we knew.** At 1,000 hosts on five servers p50 was 31 ms, against 11 ms at 100 hosts. Syncs took 0.2 ms and leaders
were 60% busy. But a bare TCP round trip between servers had gone from 2 ms to 5 or 6, and the machine's one tunnel thread
was 70% busy. Among many depots a link is nearly idle, so batching saves little: each message has packets of its own.

| Hosts | Messages a second for each server | Round trip between servers | p50 |
|---|---|---|---|
| 1,000 | 16,000 | 5 to 6 ms | 31 ms |
| 1,000 | 8,000 | 1.3 to 2.2 ms | 21 ms |
| 5,000 | 10,000 | 7 to 15 ms | 52 to 68 ms |
| 5,000 | 3,800 | 7 to 11 ms from one starved machine; not sampled elsewhere | 24 to 32 ms |

**Choice.** Acknowledgments and the sweep's questions now wait up to 30 ms for another frame's packet (`Frame.patient`),
since no delivery waits for them. That went in by argument; its gain was not measured by itself.

**What stayed.** The p99 bound was missed at 1,000 and 5,000 hosts. On 105 servers, a 4 s sample showed the hypervisor
withholding 2 or more of the 8 cores from a tenth of the machines, and 3.75 from the worst. A message passes through at
least six machines, so the slowest ones set the tail. We could not separate that from any tail of Hopmail's own.
`fleet-100.toml` ran twice. Its p99 was 28 ms, and 22.9 with the changes below and a heap touched in advance; on the WAN,
123 and 101 ms.

## One large agent stalled a server

At 1,000 hosts, p99 jumped to 200 or 400 ms about every 6 s, which is how often one of the four 16 MiB agents hops. A load
sent 128 KiB each 0.5 ms. It did check the link's backlog, but the queue was below the socket, where the server's other
links waited too. At one piece each 4 ms, p99.9 fell from 260 ms to 102, in a run that also doubled the servers. The
price is half a second to load such an agent.

## A full mailbox fed an overload

Ten servers, five of them with 4 cores, started cold under ZGC and never caught up: 3.0 million messages drew 2.0 million
refusals, and check 5 failed. The depot that was behind held 9,301 waiting messages, and the late ones were for the most
popular agent, whose thousands of senders each repeated every 50 ms. A refused sender now doubles its wait, with jitter,
up to 1.6 s. That layout was not run again, and no later run had a refusal, so only the simulator has exercised the change.

## The drain

On 40 servers, 39,842 agents left 1,000 hosts in 6.5 s, over the 5 s bound.
The likely stragglers are the 16 MiB agents: a parcel has three pieces in flight, so one needs 43
commits in a row, and the worst hop of the run took 7 s. On 105 servers, with quicker commits, the drain took 2.5 s.
A wider window for parcels was not tried.

On 105 servers, lookups had a p99.9 of 2.6 s and outside mail of 1.6 s, far above agents' mail. Both come from the one
driver machine, which also polls every member each second. The cause was not found. It did not recur at
5,000 hosts on machines without steal: the driver used 1.2 cores, its collector never stalled it, and the slowest lookup
took 0.7 s. The eight slowest, logged one by one, were lost while one depot changed leader and repeated after the
client's 250 ms. So the polling is not the cause, and a starved machine is a guess.

Both full runs had a spike just before the drain: p99 1.6 s and 0.5 s, some 12 s after the killed server was restarted.
Leadership returning to its cold JVM would explain that. Later runs agree: the spike came 5 s after the restart at 1,000
hosts and 7 s after it at 5,000, where p99 was 247 ms for a second, against 50 ms for the kill itself. The slow lookups
of that second were nearly all for the restarted server's depot.

## Most of the tail was the machines'

On another day the hypervisor withheld nothing, and the same code passed all of `fleet-1000.toml` with a p99 of 16.5 ms,
where its load alone had given 63. A bare probe along a message's path now runs beside the bench. Its p99 was half of
Hopmail's at 1,000 hosts, and 65 to 72% at 5,000.

Packets still set the floor. A shorter batch saved 0.7 ms of p50 but added 1.8 ms to the probe's. Between groups, 1,000
hosts sent 0.59 packets a message and 5,000 sent 1.23, since an acknowledgment rarely finds a packet to share among 50
depots. So the same 100 hosts to a server gave a p99 of 15.5 ms at 1,000 and 26.5 at 5,000. The two servers with the
longest round trips there had been the slowest of ten checked in a 3 s loop beforehand. Leaving such machines out was not
tried.

Announcements now ride on other frames, and homes send each other none. At 1,000 hosts those with a packet of their own
fell from 290 a second to under 50. They were never more than 1% of the packets between groups there.

## Outside mail was the WAN's p99

Outside mail is 1% of the fleet's messages, and most of it opens a lane first. On the WAN its p50 was 118 ms, against 68
for agents' mail, so it alone nearly fills the last percentile. With its two commits overlapped, 250 hosts gave 93 ms
against 66, and a p99 of 78 over all messages.

## Old hints were the WAN's p99

With outside mail mended, a full run's p99 on the WAN was a sawtooth: 91 ms, rising to 125, and falling back within a
second each minute. That is the period of `Hints`, whose entries lasted 60 to 120 s, while agents hop every 30 s. A hint
that is three hops old costs five legs, where no hint costs two. The short runs had ended before any hint grew old.

With hints of 15 to 30 s, the messages of five legs or more fell from 1.5% to 0.14%, and the p99 from 120 ms to 90. Home
lookups rose 2.6 times, and the servers' CPU by 3%.

## A fleet that restarted never caught up

All 1,000 hosts were killed and restarted. Check 5 failed 85 s later, with 62,000 entries waiting in one depot. Rescue
gave a district's agents to whichever host was up. Having lost two hosts, they were suspected killers, whose turns a host
runs one commit at a time: about 220 a second.

Waiting while hosts return was not enough (67 s to recover), since the last hosts to die had already been given
thousands. Rescue now also waits while many are failing, and latency was normal 10 s after the restart. A host with
hundreds of suspects is still slow, and an agent that is moved to a dead host and never runs there still counts the loss.

That last run, and a WAN run on the same machines, had stalls of 0.1 to 0.9 s every few seconds. The same build had none
at 300 hosts on other machines, with or without a heap touched in advance. Only the driver's probe was kept, which saw
none on its four servers, so a bad machine is likely and not shown.

## Wrong guesses

- That the servers' collector made the tail. G1 paused for 10 to 20 ms, but ZGC on ten servers gave p99 71 ms against 63.
- That hosts, which spend 0.07 cores on 80 messages a second, were short of TLB entries. Huge pages gave 0.069 against 0.071.
- That three servers can share a machine for a rehearsal. At 100 hosts p99 was 36 ms, against 18.5 on three machines.
- That BBR's pacing or eager TCP acknowledgments cost latency. CUBIC with `TCP_QUICKACK` off after each read gave p99
  16.3 ms against 15.5, and as many bare acknowledgments.
- That the tunnel waited behind Hopmail's threads. With Hopmail at nice 10, p99 was 16.2 ms.

## Runs that did not happen

Machines could not be had for a while, so the first 1,000-host step ran on fewer than planned and without its events. The first
attempt on 110 servers never began, because four machines could not be given their files.

## Earlier runs

### On starved machines

A round trip took about 2 ms when idle, and 7 to 15 ms between busy servers. A host machine ran about 50 hosts. The run on
105 servers had districts of 48, a 3 GiB heap touched in advance, a pace of 500 µs and a batch of 1,500 µs. The run on 40
had districts of 63, a pace of 1,000 µs and a batch of 2,000 µs.

Bold misses its bound. `fleet-100.toml` has the same density, events and bounds in 110 s.

| | Bound | 100 hosts | 5,000 hosts | 5,000 hosts |
|---|---|---|---|---|
| Servers, depots, homes | | 3, 5, 3 | 40, 80, 40 | 105, 105, 105 |
| Machines | | 6 | 140 | 205 |
| Messages a second | | 8,000 | 399,480 | 399,471 |
| Hops a second | | 148 | 7,454 | 7,552 |
| Messages checked | | 1,122,338 | 167,827,924 | 167,832,912 |
| The five checks | hold | hold | hold | hold |
| Flat network: p99, ms | 25 | 22.9 | **158** | **95.5** |
| Flat network: p99.9, ms | 100 | **145** | **479** | **164** |
| Mail to hot agents: p99, ms | 50 | **207** | **325** | **166** |
| Hops completed: all, hot agents | 0.95 | 0.996, 0.983 | 0.983, **0.87** | 0.996, 0.967 |
| Recovery from a kill, ms | 1,000 | 112 | 458 | 222 |
| Recovery from a blackout, ms | 3,000 | 1,604 | 1,629 | 1,781 |
| Drain of a region, ms | 5,000 | 259 | **6,541** | 2,472 |
| Bystanders' p99 in the drain, times | 2 | 1.57 | 1.54 | 1.19 |
| WAN: p99, ms | 100 | **101** | **224** | **163** |
| WAN: p99.9, ms | 500 | 185 | 309 | 210 |
| WAN: recovery, ms | 5,000 | 2,185 | 1,807 | 1,841 |
| Cores a host, servers included | 0.1 | **0.111** | 0.085 | 0.096 |
| MiB a host, servers included | | 203 | 131 | 175 |
| Clock error of a machine, at most, ms | | 1.6 | 9.1 | 8.9 |

Cores are those of Hopmail's processes. The tunnels took about 0.7 more on a host machine and 1.7 on a server. The WAN's
delay is added by the bench, on top of the tunnels'. On 40 servers, all servers and hosts were serving 49 s after the
coordinator began, and 200,000 agents were created in 4.2 s.

### On machines that are not starved

In the run on 105 servers, machines lost up to half of their cores to the hypervisor. Wherever it was measured from here
to the power cuts, they lost 0.02 cores at most, and a round trip took about 1 ms when idle. These runs, of commit
`0976da6` and builds soon after it, had the flags of the run on 105 servers unless the text says otherwise. All five
checks held in each run of the next two tables.

| | Bound | `fleet-1000.toml` | 5,000 hosts, short | 5,000 hosts, short |
|---|---|---|---|---|
| Servers, hosts in a district | | 10, 100 | 50, 100 | 75, 67 |
| Hosts on a machine | | 50 | 50 | 67 |
| Seconds measured: flat, WAN | | 65, 23 | 12, 7 | 12, 5 |
| Flat network: p99, ms | 25 | 16.5 | **26.5** | 18.9 |
| Flat network: p99.9, ms | 100 | 34.3 | 38 | 29 |
| Mail to hot agents: p99, ms | 50 | 23.4 | 43 | 30 |
| WAN: p99, ms | 100 | 94.4 | **110** | **104** |
| WAN: p99.9, ms | 500 | 124 | 156 | 148 |
| Cores a host, servers included | 0.1 | 0.050 | 0.054 | 0.062 |
| Bare round trip between servers: p50, p99, p99.9, ms | | 1.3, 2.9, 10 | 1.9, 6.5, 13 | 1.3, 4.3, 9.3 |
| Bare round trip from a host machine | | 1.2, 2.4, 6.0 | 1.5, 5.6, 9.6 | 1.3, 3.6, 7.0 |
| Bare path of a message | | 5.1, 8.3, 26 | 7.5, 19, 29 | 5.5, 12, 21 |
| Tunnel's cores: server, host machine | | 0.47, 0.27 | 0.53, 0.29 | 0.49, 0.36 |

`fleet-1000.toml` met all its bounds. It recovered from a host's kill in 85 ms at worst, from a server's in 341 ms and
from a blackout in 1.6 s, and drained a region in 1.6 s. The short runs had the load of `fleet.toml` after 20 s of warm-up,
no faults in the seconds measured, and mail to hot agents on the WAN too.

The bare figures are from a TCP probe between the same machines, during the flat part of the same run. Its path has a
message's eight legs, with the quicker of two followers, and one more to return. It does no work and no sync.

### Layout and settings

These had the load of `fleet-1000.toml` without its events, for 20 s after 25 s of warm-up. Each row names what differs
from the first. A difference of 1 ms is within the noise.

| | p50, ms | p99 | p99.9 | Servers' cores |
|---|---|---|---|---|
| 10 servers, districts of 100, 50 hosts on a machine | 9.1 | 15.5 | 26.5 | 7.4 |
| 5 servers, districts of 200, 67 hosts on a machine | 13.5 | 28.2 | 46.0 | 5.3 |
| Districts of 50 | 9.4 | 15.9 | 22.1 | 9.9 |
| Pace 100 µs and batch 300 µs | 8.4 | 15.3 | 27.2 | 10.3 |
| ZGC on servers; huge pages and a 32 MiB young generation on hosts | 8.7 | 14.9 | 22.3 | 7.3 |

### Packets

Each second, at 400,000 messages a second on 50 servers:

| Link | Packets with data | Of which | Bare TCP acknowledgments |
|---|---|---|---|
| Host to server | 679,000 | Nearly all turns; at 1,000 hosts 5% were beats | 47,000 |
| Server to host | 444,000 | 384,000 deliveries, 44,000 pulses, 14,000 loads and evictions | 206,000 |
| Between groups | 492,000 | 96% carry mail or its answers; 10,000 are reports to homes and their answers | 169,000, with the next row's |
| Within a group | 133,000 | Half entries, half their acknowledgments | |

### When every host reconnects

`fleet-reconnect-1000.toml` takes every host's links away for 5 s, three times, while the load keeps falling due. The
times are from the fault's end until the messages due in one second have a p99 under 25 ms.

| Fault | Back to normal, s | |
|---|---|---|
| All hosts cut off | 2, 3, 2 | Three runs |
| All servers killed | 7, 8, 6 | The same three, with the servers' start |
| All hosts killed | 10 | The last, with the start of 50 JVMs on each machine. The others preceded the rule below, and did not recover in 60 s. |

While many hosts are still failing, or most of the fleet is returning, depots leave agents where they are
(`depot/Outage`). Otherwise the last hosts to fail and the first to return would be given them all.

The last run had the default batch and no heap touched in advance. It missed two of the file's three bounds of 25 ms, with
33 and 29 ms: some seconds had stalls of up to 0.9 s, before the first fault too, whose cause is not known. The other two
runs met those two.

### Real power cuts and partitions

A bench run ends if it loses a participant, so these used `hopmail init`, `hopmail start` and
[`hopmail verify`](../docs/internals/verification.md): 100 hosts on four machines, and five servers in five regions. The load was far below
the fleet's: 1,100 outside messages a second, and those of about 50 agents.

In two minutes, power was cut (processes killed, unsynced writes dropped) to a server machine, to a machine of 25 hosts, and
to a whole region, silently. Another region was partitioned for 10 s. Then the network added a 20 ms round trip, and a
server lost power during that. All 14 promises held, over 131,607 acknowledged messages.
