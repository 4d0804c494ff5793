# Rolling upgrades

## The problem

Every release up to 0.4.0 needed all processes stopped, because a link was refused unless both ends had one version, and a server wrote its own
format from its first entry. A utility patches every month and cannot stop 5,000 substations at once.

## Options

All but the last were judged by reading the code, and none of those was built.

| Option | Verdict |
|---|---|
| A level for each link, with translation | A turn's actions stay bytes from the host to the log, so a leader would have to decode them again |
| Several releases in one binary, switched together | It restarts every JVM of the fleet at once |
| One level for the cluster, and one for each link and term. On finalising, leaders step down and all links close | Simple to argue, but it costs an election in every group and three or four TLS handshakes for each host, all at one moment. Circuits between groups have no greeting in which to agree. A parcel that is half sent would also have to start again, and its `Have` names no format |
| Frames that change only by new tags | Needs no level on links, but nothing could ever gain a component |
| **One level for the cluster, told on each link. Data takes the lowest format that holds it** | Chosen |

## Why the last needs no pause

A value that uses nothing new has the same bytes at every level, and any other names its format in two bytes. So a link needs no format, and a parcel's
positions mean the same to leaders of any release. Only log entries bear the level itself, since rules depend on it.

What is left is causality, and that is solved as for a backup's cut number. A link tells a new level in its control lane, ahead of any later frame.
A follower has therefore saved the level before it stores an entry of it, and a link to a process that is too old ends before anything new is sent on it.
Plain mail gains no byte. Each frame costs a volatile read and a few comparisons.

## Traps

| Trap | Rule |
|---|---|
| A new server with an empty disk assumes its own level, and so finalises the cluster | It works at the older of its two levels, and tells only a level that it has been told |
| A host claims a level | Only a server's word counts |
| A host has heard of the level from one server, and its depot's leader has not | A host goes by what its uplink has told it |
| A server goes back while it is down, and its last report is stale | Finalising needs every server to answer |
| A refused host cannot tell the roster what it runs | The server that refuses it does |
| A new client's request is queued before the greeting is answered | The server judges it. The label and the call's id can be read without knowing the request |
| A label of 0 was the first choice, but a piece of a backlog with no mailbox entries begins with 0 | The label is 255, with which no tag, count or length begins |
| A jar is refused only for having been compiled against the new release | `deploy` reads the classes' constant pools, and goes by what they name |

## Runs

`faults/operations/rolling-upgrade` ran with three servers and four hosts, all on three cores of a busy machine. The first two runs began on a provisional freeze, and the last two on
`4fb8dbdc`, with tests running on the same cores. The figures are the longest that an old Java client waited for a reply, in milliseconds. Every message was applied once and in order.

| Run | Messages | Half upgraded | Taken back | All upgraded | Finalising | Afterwards |
|---|---|---|---|---|---|---|
| No kills | 38,069 | 740 | 655 | 680 | 74 | 192 |
| Kills | 41,727 | 6,509 | 4,974 | 5,117 | 668 | 4,549 |
| No kills | 58,722 | 1,042 | 640 | 1,110 | 103 | 204 |
| Kills | 57,546 | 5,661 | 5,366 | 1,044 | 139 | 8,460 |

With kills, two of the three servers are sometimes down at once. Finalising has not been timed on a fleet.

`hopmail verify --upgrade-from` held every promise with `--rate 20 --faults KILL,POWER_CUT`, in 489 s. At its default rate, and restarting one process at a time, it overloaded the three
cores and was stopped after ten minutes without a verdict. So it is no fault script.

In the simulator, two runs of 300 seeds had one failure, on a seed with no upgrade: a group did not shrink from six members to four. The first run with levels also moved a seed
onto [an older bug](bugs/mail/empty-recall-splits-members.md).
