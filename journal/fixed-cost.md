# What a server spends whatever its mail

**The problem.** Several costs of a server grew with the fleet and not with its work. Every 10 ms each member of a depot visited all its hosts, and each leader visited them four times more,
then every other group, then every channel. An edit of one host made each server copy a list of all hosts and index every server and group again.

**How we knew.** The simulator ran 200 servers, 140 depots, 40 homes and 20,020 hosts under Java Flight Recorder. All those servers share one core's caches there, so its figures are those of cold memory.
Three real servers with 429 idle hosts ran under async-profiler. Each figure below is from one run, unless it says otherwise.

## Ticks

| Walk | What replaced it | Before | After |
|---|---|---|---|
| `Uplinks` raised each host's silence, and `Admission` and `Rescue` counted hosts | Silence is the tick less a stored one. Counts run, and `LapsingCount` ends each host's part in the very tick in which it was lost before | 2.7 | 0.4 |
| `HostSessions` | Only hosts that wait for a welcome, for reloads or for room (`ActiveSet`) | 1.2 | 0.01 |
| `Rescue` and `Destinations` | Only hosts that are not well. All are looked at again when the map changes, or an uplink closes or falls silent (`WatchedHosts`) | 2.2 | 0.1 |
| `Leaders` | An agenda by due time. `Credits` names the senders whose grant is news | 3.0 | 0.8 |
| `Channels` | Only those with mail on a list, or out of reach. Any other is reviewed when it is next used | 2.4 | 0.03 |
| All members' ticks | | 13.8 | 3.8 |

Those are milliseconds a second for each simulated server, under light mail. The profiler gave most of the first walk to the call that follows it, so that row includes the call.
Removing one walk over hosts at first only moved its cache misses to the next: with the first two gone, `Rescue` rose from 2.2 to 4.1.

**A real idle server of a small cluster showed no gain in all.** With three servers and 429 hosts it took 130 ms a second before and 132 after, in single runs on a busy machine, with other changes in between.
Ticks fell from 20% of that to 15%. Sockets, TLS and polling are about half. Three servers have next to no channels or peers, and no real run has had 200.

No deadline has changed. The simulator's audits compare each running count and each set with a full pass, in every test.
One thing is a little looser: a change in what all grants have in common is passed over until it reaches a 32nd, so a grant may be off by 2.15 times and not 2 before its sender is told at once.

| Option not taken | Why not |
|---|---|
| Visit a slice of the hosts in each tick | A failure would be found up to a round later |
| Keep a channel active for a tick after each use | At 40 letters a second for each pair, over half would be active in every tick (computed) |
| Find a lost leader when its channel is next used | The channel would not know for how long it had been away, and mail would wait a second before it asked the home |

## Edits of the map

Maps now share the index of servers and groups, and all pages of the list of hosts but the one that changed. The roster checks placement only for an edit that can bear on it,
and places a new host from each district's own counts.

| Among 20,000 hosts | Before | After |
|---|---|---|
| A simulated server takes one host's drain, in ms | 0.29 | 0.04 |
| The same edit alone, cold and mostly interpreted, in ms (two runs each) | 0.99, 1.01 | 0.38, 0.44 |
| Its allocation, in kB | 202 | Under 30 |
| What the roster allocates to add a host, beyond what it does among 2,000, in kB | 599 | Under 40 |
| Edits as 100 hosts' moves end within a second | 100 | 6 at most |
| Hosts that are sent their district again when one is removed | All | None |

Two edits still pass over all hosts. Removing hosts does so on each server, since the map's digest depends on each host's position, and 0.6.0 must agree with it. An edit of servers or groups does so once, at the roster, to check placement.

## Other costs that multiply

| Cost | Found | Done |
|---|---|---|
| Reports to a home's new leader | Each depot sent 32 a tick, so 736 came in one tick from 24 depots | The depots share 256 a tick. At 140 depots the home has heard all in about 4 s (computed). Mail that misses an agent still has it reported at once |
| Lookups while depots are away | 0.4 a message with a fifth of the mail held up. Half were sweeps, which homes could only send to the same depot | A sweep waits until the depot is back or its hint has gone. That leaves 0.2: probes and requests for room, which back off and need credit |
| Announcements | 171 a second for each idle server, and 193 under mail | Left. Under load they share other frames' packets |
| Lists of down hosts | With a third of the fleet dark, the mean announcement grew from 77 to 148 bytes | Left |
| `StandbyLinks` | 18 questions a second for each server | Left. They keep an heir's links open |
| Bulletins | Up to 2,000 frames a second from each leader at the grid's rate of hops (computed) | Left. They share packets, and rarer ones would bring detours |
| Links that end in a blackout | 20 a second for each server, and 7 once it has settled | Left |
| `Destinations` in an outage | It passes over the fleet twice a second, and only if under a 16th of the hosts run (read) | Left |
| Admin requests about upgrades and locks | One pass at the roster for each request (read) | Left |

An idle host still costs about 9 segments a second. Each beat is a segment, its answer another, and the host's acknowledgment a third.
Answering only every second beat would save a sixth of them, but a host would find a deaf leader 0.4 s later.

## Found on the way

A home asked its clients to repeat their calls at most once in 20 ticks. The repeats themselves kept it so busy that 20 ticks took a second, and `PowerCutTest` failed when the order of announcements changed.
The gap is now 200 ms by the clock. With depots starting 300 ms apart, the slowest of 30 seeds took 1.23 s, against 1.38 s in 20 seeds before, though the median rose from 0.82 to 0.97 s. Gaps of 400 and 600 ms had seeds of 1.77 and 1.42 s.
