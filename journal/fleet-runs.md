# Runs on many machines

## First question: do the new rules behave on uneven machines?

Leaders now leave slow servers, votes move off weak ones, and hot districts shed hosts. All three judge a server against its peers, and all have run only
on one machine, where peers are alike and the network has no queue. On real machines the bare round trip's p99 is over 20 ms and differs between servers. Do those rules
then flap, or move work for nothing? And does the [clocked loop](clocked-loop.md) pay there, or only cost its ticks?

One machine cannot say: 1,000 hosts alone take 110 GiB and 35 cores. The smallest cluster with the fleet's density in each of five regions is a fifth of it, so this is
`fleet-1000.toml` on 15 servers of 4 cores and 10 hosts' machines of 8. It also rehearses the backup and the added servers of `fleet-upkeep.toml`.

The runs were of `f71cebd1`, one each, on shared virtual machines of which none was left out. The five checks held in all. Times are in ms.

| | Bare round trip: p50, p99 | p50 | p99 | p99.9 | Elections |
|---|---|---|---|---|---|
| `fleet-1000.toml`, flat network, with its kills | 2.2, 12.9 | About 29 | 125 | 311 | 4, for one kill and one return |
| The same load: calm, 50 s after a cold start | 2.1, 10.0 | About 25 | | 193 | 0 |
| Then with a leader's server frozen 70% of the time, for 25 s | | | | **507** | 4, to leave and to return |
| Then with a backup, which took 15 s | 2.1, 9.8 | | | 96 | 0 |
| Then with two servers added | The same | | | 137 | 4 |
| Calm, without the loop's clock | 2.8, 22.4 | 27.3 | 121 | 186 | |
| Calm, with it, two minutes later | 2.1, 11.9 | 23.9 | 76 | 116 | |

Nothing flapped, though the hypervisor withheld up to 1.8 of a server's four cores. Within 15 s the added servers led about as many turns as the others.

The clock's question stays half open, since the network itself was twice as slow in one run of the pair. With the clock, servers took 12.2 cores against 13.3, and no price in
latency could be seen. It stays.

### What set the tail

**One hosts' machine.** The hypervisor withheld 2.7 of its 8 cores. While it was 90% busy each second's p99 was 100 to 200, and at 80% it was under 60. Its hosts
took their waits for a core for slow handlers, and moved them to worker threads. Those cost 0.6 of its 4.5 cores, and made each turn wait for a core three times.

| Option | Verdict |
|---|---|
| Read the thread's CPU time around each handler | Not built. It is a system call for each turn, and misses a handler that sleeps |
| **After a slow run, forgive the thread's waits for a core since the last one** | Chosen. Quick runs pay nothing. The lookout likewise leaves a thread that only waits for a core |
| Move agents off a host that is short of cores | Not built. Agents choose their hosts |

**The 4.5 s that a depot needed to leave the starved server.** Stalls took about 1.3 s to show, the ten reviews that followed 2.3 s, and the hurried briefing 1 s, since it counted
ticks and a starved server misses most of them. Now stalls that are 20 ms over four times a follower's need three reviews, and a briefing ends by the clock.
Without the comparison, three servers that were all starved held 8 elections in the simulator.

## Second question: does the whole fleet shrug off slow machines?

Among 150 machines the slowest is far slower than among 29, and each server has five times as many peers. With 0.4.0 two starved servers of 40 took p99.9 to 17 s.
Is p99.9 now within its bound, or within seven times the bare round trip's p99? Does it at most double when two servers are starved, a backup is taken and ten servers are added?

Only the full size can say, since the tail is set by the worst machine and by packets that grow with the number of servers. This is `fleet.toml` and then
`fleet-upkeep.toml`, on 80 servers of 4 cores, 10 spares and 60 hosts' machines of 8.

These machines were far noisier than any before. The hypervisor withheld 0.5 of a server's four cores on average and 2.4 at worst, and up to 5.3 of a hosts' machine's eight.
The bare round trip's p99 was 73 ms, where 0.4.0's two runs had 48 and 22. Each column is one run, and the five checks held in both, over 168 and 104 million messages.

| | `fleet.toml` | `fleet-upkeep.toml`, with the first two changes below |
|---|---|---|
| Bare round trip: p50, p99, p99.9 | 5.7, 73, 169 | 5.8, 68, 164 |
| p50 on the flat network | About 63 | 67 |
| p99, p99.9 | 394, **1,257** | 359, **1,996** |
| p99.9: calm, two servers starved, backup, ten servers added | | 1,218, **3,867**, 899, 1,466 |
| On the WAN: p99, p99.9 | **321**, **655** | |
| Hops completed: all, hot agents' | 0.973, **0.79** | 0.971 |
| Recovery from a host's kill, its blackout, and a server's kill | 390, 1,615, 856 | |
| Drain of 1,000 hosts | **6,144** | |
| Elections | 72 | 74 |

So p99.9 fell from 17 s to under 2, but that is 17 and 29 times the bare p99, and not seven. The two servers that were starved on purpose lost their leaders in about 3 s.
The 3,867 came from a third, which happened to be given its depot back in that window.

### Slow servers that kept the lead

In each ten seconds of the second run, one server committed a sixth to a third of the messages that took over 250 ms. One hosts' machine handled up to a fifth of them.

| Seen | Cause | Change |
|---|---|---|
| Two servers with a median round trip of 30 ms, among peers with 5, never gave up the lead | Their queues had come with the load, which excused them unless their peers' logs took half as much again. In a fleet all take the same | Servers compare their lines' traffic, in which a leader's log counts once for each member. The excuse is void if most peers carry three quarters as much |
| One took its depot back every 20 s, collapsed, and lost it by an election. That held mail for up to 7 s each time | Only a voluntary handover counted as a relapse, and the first rest was 20 s | Losing the lead on trial is a relapse too. Rests are 100, 300 and 600 s |
| A server with a median of 66 ms led for 77 s, and one with 20 ms was given its depot back twice | Inferred from the rules, and then shown in the simulator. The strict reading adds 200 ms for a minute after any late ping, which here was nearly always. The lenient one takes a jittery line's best | A third reading is the same for both: the lower quartile of 4 s. It can veto a return, and depose a leader whose peers carry as much |
| Two servers with sound medians left for losing packets, returned, and left again | Four late pings in 10 s made a line lossy | Four in 5 s |
| The backup ended only after the load, having copied 23 GB of a 2 GB cluster | The logs grew by 260 MB a second, and its one thread and line took 190 | See [backups](backup-cuts.md) |

With the median in place of the lower quartile, a follower whose line was two thirds used was not given its lead back in the simulator.

Nothing was changed for the hosts' machines. A real host has a machine to itself, and an agent that asks for a starved one has to run there.

The second run first failed to start, since the slowest machine took three minutes to make its start caches and the bench waited two. It now waits five.

## Third question: does the grid's shape hold?

`grid.toml` puts 133 hosts on a machine, has 100 agents on each, and cuts the power of a fifth of everything. None of that has run on real machines, and one run at full size
takes about 600 core-hours. Does anything in the product or the bench break at that density, and do the changes above calm the leaders?

A quarter of it has the same load on each machine, and enough servers to include slow ones. So this is `grid-quarter.toml`, on 50 servers of 4 cores and 40 hosts' machines of 8.

It ran once, at `51119349`. The five checks held over 75 million messages, at the full rate. [The manual](#a-quarter-of-the-grid) has its figures. Starting took 102 s
with the start caches, creating 500,000 agents 6 s, and reading and checking 5 s.

Six bounds held, and three on p99.9 were missed. These machines were quieter, with a bare p99 of 23 ms, so the run does not isolate the changes. But no server collapsed as a leader, and nine
depots left slow servers in four minutes, six of them at 14 ms or less.

| Miss | Where its late messages ended |
|---|---|
| 392 ms in the calm minute | For the first 10 s, a third to a half on two servers, which then gave up the lead. From then on 41 to 57% on one hosts' machine of forty, from which the hypervisor withheld 3.6 of 8 cores |
| 551 for bystanders | That machine again, and one more as it took in rescued agents |
| 228 at the end | A third to a half on the server with the second slowest line |

Mail that such a machine sends late is not in those shares. During the blackout the rescued agents' mail waited up to 6 s, so p99.9 over the whole run was 3,416 ms.

## Fourth question: does the whole grid hold?

The quarter had the grid's load on each machine, but not its number of peers. At full size each server has 199 of them and not 49, so it batches less and pings more. Each depot
hears of four times as many hops, and remembers a quarter as large a share of the agents. A blackout takes 40 leaders and 4,000 hosts at once. Do the five checks hold at a
million messages a second, and which bounds do those differences break?

The simulator counts frames at this size, but not their cost. `grid-agents.toml` has the agents, but neither the hosts nor the servers. 20,000 hosts alone need 2.2 TiB and 590 cores. So this is
`grid.toml` by the manual's sizing: 200 servers of 4 cores and 150 hosts' machines of 8.

Two changes shorten the time for which the machines are held. Start caches are made once and copied, which was unsafe while [they held machine code](bugs/operations/start-cache-holds-machine-code.md). And servers' machines check the record,
since hosts' machines would have needed 30,000 network paths that nothing else uses.

### The first run

It was of `72bbfb4f`'s code, and **ended in its warm-up with no verdict**. All 20,000 hosts started and all 2,000,000 agents were created, in 84 s. For 52 s the fleet committed 0.8 to 0.95 million messages a second of the million that were due, with
a median of 125 to 200 ms. But the oldest mail was by then 53 s old, so some depots were not keeping up at all. The logs of only 15 servers were kept, since the rest were over the size that could be fetched.

| Seen | Cause | Change |
|---|---|---|
| The coordinator ran out of its 20,000 files | Each host kept its connection to the simulated breaker | A host hangs up after 3 s without a command |
| At least five depots changed leaders again and again, and lost up to 30 s each time | The hypervisor withheld 1 to 2.6 of the four cores of each of 14 servers. Such a server can follow but not lead. The roster moved all members off ten of them, except each one's own depot. Relieved, it looked quicker than the heir that now led two, was given the lead, and collapsed | A weak server loses its own depot too, to the neighbour that leads fewest, while four fifths of its region are fit. `WeakServerTest` |
| `hopmail status` called 197 of 200 servers down | Three answered at once, and the rest not within the next 1.5 s. Four commands had started together on a machine whose paths had to be set up again | The wait grows by 0.1 s for each server that has not answered, up to 10 s. `RollCallTest` |
| The coordinator took 100 s to greet 350 participants | Probably its handshakes, which were one after another | All at once |

Reading the bench then showed two more ways to lose a verdict. One failed connection among the servers' 40,000 lost a chunk of the record, so chunks are now sent again and kept once (`CourierTest`).
And one server's death ended the run. It still spoils it, but the record is checked unless a tenth of them die.

A sound server took 2.5 of its four cores and passed 113,000 segments a second, against 2.0 and 95,000 in the quarter. Its bare round trip was about 9 ms, against 3.4. Its trunks carried some 45 packets a second each, which is too few for
gathering to help. Two servers that each led two depots had round trips of 34 and 37 ms. One hosts' machine in ten lost over 2.5 of its eight cores.

| Not built | Why |
|---|---|
| Letting acknowledgments wait 120 ms for company, in place of 25 | By arithmetic it saves a tenth of the packets, and windows would read the wait as a queue |
| Counting a second failure as a leader as weakness | A sound server that leads two depots can fail so too, and emptying it would double two more |
| Reading the hypervisor's withheld time | It would have found four weak servers that never fell behind. It could not have been tried before the last run |

### The second run

The question still stands, since the first run checked nothing and reached no fault. The quarter had too few weak servers to show the collapse, so only the same size can say whether that is mended.

It was of `8ece4f39`, and **also ended with no verdict**. Five minutes of the machines' allotted time were lost to interruptions, so it was followed only to the 192nd of its 240 seconds, and its record was never checked.
It had passed the kill, the drain and the blackout. [The manual](../docs/measurements/fleet.md#the-whole-grid) has what its progress showed.

The hypervisor withheld over one core from 24 of the 200 servers. Six servers were emptied of all their members, so the new rule works, but **it did not mend the fleet**. Some mail was about as late as the load was old, up to 239 s.
By the 93rd second, when the logs were copied, leaders had left a server for slowness some 200 times, and 17 depots had elected five leaders or more.

| Seen | What is known |
|---|---|
| Depots that fell behind in the first seconds stayed behind | The load starts at once on cold JVMs, and hosts' machines were then full. A server that leads two depots, or has lost cores, has little room to catch up. Starved servers that keep up as followers stay members, and go on being tried as leaders |
| Depot 361 elected 19 leaders in 82 s | None of its three servers had lost as much as a core. It had been overloaded for a minute, and each leader was deposed after 2 to 8 s without giving up the lead. **The cause is not known.** Catching up may fill a leader's line or thread for longer than its followers wait |

`hopmail status` found all 200 servers up.

So the manual's sizing does not carry the grid on these machines. A next run should have quieter or more servers, or fewer packets between them. Before that, the simulator should give a depot a minute's backlog among 200 servers whose lines limit packets, and not bytes.

## The manual's figures until 0.6.0

Servers had 4 cores, and hosts had processes of their own on machines of 8. Times are in ms, and bold misses its bound.

### 5,000 hosts

`fleet.toml` has 200,000 agents and 400,000 messages a second, with crashes, hot agents, a drain and a WAN. It ran on 80 servers and 60 hosts' machines, and 168 million messages were checked.
That was before the last changes to how slow servers are judged.

| | Bound | Measured |
|---|---|---|
| Bare round trip: p50, p99 | | 5.7, 73 |
| Flat network: p99, p99.9 | 25, 100 | **394**, **1,257** |
| Mail to hot agents: p99 | 50 | **967** |
| Hops completed: all, hot agents' | 0.95 | 0.973, **0.79** |
| Recovery from a host's kill | 1,000 | 390 |
| Recovery from a host's blackout | 3,000 | 1,615 |
| Recovery from a server's kill | | 856 |
| Drain of 1,000 hosts | 5,000 | **6,144** |
| WAN: p99, p99.9 | 100, 500 | **321**, **655** |
| WAN: recovery | 5,000 | 1,693 |

### A quarter of the grid

`grid-quarter.toml` has 5,000 hosts, 500,000 agents and 250,000 messages a second. It ran at `51119349` on 50 servers and 40 hosts' machines, and 75 million messages were checked.

| | Bound | Measured |
|---|---|---|
| Bare round trip: p50, p99 | | 3.4, 23 |
| Calm: p99.9 | 200 | **392** |
| Hops completed | 0.95 | 0.997 |
| A leader's kill: recovery, p99.9 | 1,000, 500 | 683, 309 |
| Drain of 250 hosts | 5,000 | 2,451 |
| A region's blackout: recovery | 10,000 | 8,765 |
| Bystanders of the drain and the blackout: p99.9 | 500 | **551** |
| At the end: p99.9 | 200 | **228** |
| The whole run: p50, p99, p99.9 | | 41, 242, 3,416 |

Once two slow servers had given up the lead, about half of the calm minute's late messages were handled on one starved hosts' machine.

