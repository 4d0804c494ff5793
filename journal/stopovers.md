# Leaving a starved leader

## The problem

In [the grid's third run](where-time-goes.md) two thirds of the calm minute's late messages were at the 12 leaders whose machines had over a core withheld. Meanwhile 30 idle servers were fit.
The logs showed the same story each time:

1. The planner took about 15 s to notice, since it went by the median of half a minute.
2. The heir was seldom taken. It had to look as quick as the median server, and be 1.4 times as fast as the leader. So 55 of 69 moves copied the depot to another server.
3. The starved leader made that copy. With under one core withheld a copy took 1 to 7 s, with two outliers. With 1.7 or more it took 9 to 35 s, with one.
4. The old server was then barred for an hour, although its spell ended within minutes. That happened at least 29 times in five minutes, among 60 free servers. By the end, 19 leaders had over a core withheld.

## The numbers

From that run's samples of 5 s, apart from a leader's first seconds. A message is late if it took over 250 ms, and counts for the machine at which it lost most time.

| Cores withheld, of 4 | Samples with one depot | Late messages a second | Samples with two depots | Late messages a second |
|---|---|---|---|---|
| Under 0.4 | 3,797 | 145 | 163 | 817 |
| 0.4 to 0.8 | 992 | 285 | 14 | 1,947 |
| 0.8 to 1.2 | 405 | 927 | 8 | 4,869 |
| 1.2 to 1.6 | 206 | 2,495 | 8 | 5,759 |
| 1.6 to 2.0 | 139 | 5,366 | | |
| More | 54 | 8,268 | | |

So two depots on a fit server do far less harm than one on a starved server. The earlier conclusion, that doubling is always to be avoided, came from doubled servers that stayed so for minutes.

| A leader's withheld cores pass | Times a minute, in the fleet | Share that stayed over 1.2 for the next 15 s |
|---|---|---|
| 1.0 | 41 | 34% |
| 1.4 | 27 | 57% |
| 1.8 | 10 | 97% |

## The options

| Option | Verdict |
|---|---|
| Only notice sooner | It saves about 11 s of 35. The copy is the larger part |
| Keep a fit idle heir for every depot | About 65 copies a minute, by estimate, since heirs turn slow as often as leaders and each serves several depots. Not built |
| Let a follower send the copy | It needs a new transfer in the log, and the starved server would still lead meanwhile. Not built |
| **Hand over at once to any member that is not robbed of time, and copy from there** | Chosen. It needs no new record: the member is put first, and the newcomer is owed the lead |

A leader counts as starved at 40%, which is 1.6 cores, or at 30% if its depot is behind. At 25% two moves in three would be for nothing.

## On real machines

The next run of the grid had much quieter machines, so its calm p99.9 of 326 ms against 6,468 is mostly theirs. What it does show is the time to get away. In the five cases that were read, the old leader ended 2.7 to 3.7 s after the planner's decision,
where copies from starved leaders had taken 9 to 35 s. A whole stopover took 9 s until the newcomer was made first.

A wrong guess: the first version asked the heir to be as sound as for any other move. In the simulator the heirs follow five depots each and seemed slow, so a depot passed over an idle heir for a server that led another.

## What a review found

| Bug | Fix |
|---|---|
| In a cluster that had been steady for two minutes, a stopover of more than one round made its server look crowded. The planner then copied that server's own depot away | The remedy for crowding now waits for the stopover, as the others do |
| The other remedies waited for a stopover even if its newcomer had died, and the copy could not end | They wait only while the newcomer is up |
| A handover during a copy counted as a second copy. It spent a copy's budget, was audited, and ended an added server's share | A handover never counts as one |

`RandomSurveysTest` found the last. In 60 seeds for each of six layouts it met no failed invariant, no unsafe placement and no moves without end.

A depot can still share a server for minutes. In a simulation of 18 servers with 15 depots, a spell began every 3 s and no server was free, so depots went to other leaders with no copy.
They came back only once their own servers had rested, which took up to 300 s after a second spell.
