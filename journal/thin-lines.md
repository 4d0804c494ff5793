# Thin and metered lines

## Why a deploy cut a host off

At 64 kbit/s, a jar of 900 kB took over six minutes and 3 MB, and the host was declared down again and again. Reading the code gave three causes.

| Cause | Effect |
|---|---|
| A piece had 256 KiB, and came over a connection of its own | It filled the modem's queue for 32 s. A link's priorities cannot help another connection, so heartbeats and leases waited behind it |
| The caller took only a whole answer for a sign of life | After 2 s it dialled another server and asked again, behind the rest of the first answer |
| A hop to a host without the active jar waited | A command that came with its agent expired, however well the line was shared |

| Option | Why not, or why |
|---|---|
| Send the jar over the uplink, at bulk priority | Priorities end at the sender's socket. The queue is in the modem, and TCP fills it |
| Smaller fixed pieces | 2 KiB suits 64 kbit/s, and is 7 kB/s on a fast line with a round trip of 0.3 s |
| A rate that the operator declares | A mobile line's rate changes by the minute |
| **One slice at a time, sized by delay** | Chosen. An empty slice measures the round trip, and the rest of a slice's time is the line's. This is the idea of LEDBAT, with a window of one call |

In the simulator (`ThinLineTest`), with a command every 3 s meanwhile:

| Line | Round trip | Jar | Time |
|---|---|---|---|
| 19.2 kbit/s | Short | 60 kB | 64 s |
| 64 kbit/s | Short | 900 kB | 243 s |
| 64 kbit/s | 0.6 s | 100 kB | 70 s |
| 2 Mbit/s | 0.6 s | 900 kB | 28 s |

No command took a second longer than without the download. On real processes behind one shared queue of 64 kbit/s (`deploy-spares-a-thin-line`), that queue held at most 0.22 s.
A fat, long line pays for this, since only one slice is under way.

### An agent that brings a command

| Option | Verdict |
|---|---|
| Its hop waits, as in 0.6.0 | The command expires during a download of minutes |
| It runs the old code there | Built first, and taken out. An agent that has run the new code went back to the old, with state and an outcome that the old might misread |
| **It hops, and only its handlers wait** | Chosen. A command needs no agent code, so it is in time. The price is that the agent's other mail waits for the rest of the download |

Other hops still wait where they are, since their agents can run on meanwhile.
The first version of this rule also held an agent that hopped to its own host, which `deploy-spares-a-thin-line` showed. Such an agent has not been away, and now runs on (`host/CodeWaits`).

## Metered hosts

A host declares that it is metered, and each beat announces how many it leaves out. So the depot needs no setting, and cannot disagree with the host.
Rarer beats alone would not have reached a tenth. Links' keep-alives and the clock's renewal, every 10 s with every member, had to rest too.

Through a proxy, with three members and one idle agent, a minute had 36 kB without the flag and 2.8 kB with it, not counting IP and TCP headers. A tenth of the simulator's seeds meter all hosts.
