# Climbing to 5,000 hosts

The machines and the figures are in [docs/fleet.md](../docs/fleet.md). Every comparison here is of single runs, and
several changed more than one thing, so causes are likely and not proved.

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
