# The map travels as edits

**The problem.** Each change sent the whole map to every server, which saved and indexed it whole. That is 30 bytes a host, so 120 MB for one host's shutdown among 20,000 hosts
and 200 servers (computed). Every host was then sent its district by each of its members, and hosts that stopped together were decided one at a time.

| Option | Why not, or why |
|---|---|
| Give each server only its districts' hosts | Any depot may send an agent to any host |
| Edits by version alone | A roster that has gone back uses its versions again, so an edit could make a map that never was |
| Edits only on a link that has carried a whole map | Every election in the roster would cost 200 whole maps |
| **Edits by version and digest** | Chosen. Any holder of the latest 512 edits can serve anyone, and a mismatch costs one whole map |

Each push has all edits since the map that the server last named, so it makes up for a lost one. A server appends edits to a second file until they have cost as much as the map.
The index shares all but the shards that changed. Hosts that stop or join together share a commit, at most one in 200 ms among 200 servers.

CPU time of a lone roster leader with 20,000 hosts and 200 servers, in one run on a busy machine:

| | Before | After |
|---|---|---|
| Drain one host | 2.5 ms | 0.5 ms |
| Add one host, which still reads every host to place it | 11.9 ms | 8.1 ms |
| Changes of the map as 4,000 hosts stop at once | 4,000 (read from the code) | 2 (`RosterTest`) |

## Status

A status asked each member over a link of its own: 1,600 handshakes at this size. It now asks each server, and goes to a member only if that takes over 400 ms.
Depots still list their hosts to the caller, since drains are followed by them. The HTTP status keeps its list for existing programs, and the console reads a brief form:
64 kB against 5 MB at 30,000 hosts.

**At 30,000 hosts the API answers within a second, and the command does not.** These are of 127 groups on six servers that shared six cores of a busy machine, with all but three hosts only in the map.
Each column is one cluster.

| | At first | With a host looked up once for each map |
|---|---|---|
| An idle server's share of a core | 66% | 48% |
| A brief status, in s | 0.12 to 0.33 | 0.24 to 0.51 |
| The whole status, and the metrics | 0.40 and 0.35 | |
| `hopmail status` | 1.6 to 1.9 | 1.6 to 2.1 |

`hopmail --version` alone took 0.8 s there. Of the command's samples, a third were in connecting and a fifth in summing up.
Half of an idle server's work had been its leaders' pass over their 250 hosts at each tick, and mostly looking each up in the map.

On three cores, before that change, the idle servers filled them and some groups stalled. A brief status then took 2.7 to 3.9 s, and the command 20 s.
