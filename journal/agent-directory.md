# Finding agents without walking them

## The problem

In 0.4.0 a page of a listing read every agent of every depot: 56 to 74 ms among 212,000, and 12.5 s for all pages. While memory was short, status
did the same to name the largest agents, and an idle cluster of 1.6 million stalled for 250 to 300 ms about every 2 s.

Reading the code showed more. Each round of sweeps, each compaction and each snapshot began by copying all agents. A home's new leader made
each depot hash every name. A draining host's parked agents were counted for each pulse. The index of names read every agent when it grew.

## The options

Only the last was built.

| Option | Why, or why not |
|---|---|
| A sorted tree of agents | About 18 comparisons with cold names for each landing, and a filter still reads every agent |
| A sorted copy for each listing | The first page still walks, and later pages would miss newcomers |
| An index for each filter | Three more updates for each hop |
| Unsorted ranges of up to 256 names, with a number of traits for each agent | A landing searches only the ranges' bounds, and a departure swaps two slots. A filter that matches nothing scans 8 bytes an agent |

A cursor over the ranges serves every round. The largest agents and the oldest mail are ranked as the sweeper passes them, so plain mail updates nothing.

## What it gave

One run each, over HTTP, of 200,000 agents on a trial cluster that had three cores of a busy machine. Pages are medians.

| | 0.4.0 | Now | Ratio | Target |
|---|---|---|---|---|
| A page of 100 | 78 ms | 13 ms | 0.17 | 0.1 |
| A page of 1,000 | 91 ms | 15 ms | 0.17 | 0.1 |
| 11 names, by prefix | 58 ms | 6.2 ms | 0.11 | 0.1 |
| A phase that no agent is in | 68 ms | 5.9 ms | 0.09 | 0.1 |
| All pages | 16.7 s | 4.1 s | 0.25 | 0.2 |

Simulations shared the cores during part of 0.4.0's run, which flatters these ratios. Beside them, the new code took 23 to 76 ms a page and 6.6 s for all.
An empty page still takes three rounds of calls, two of which a quorum confirms.

## What still walks

A new leader gives every agent a session at once, and a host's new session, drain or loss reads that host's agents. With 666,000 agents in a depot,
and nine processes on three busy cores, one pause of a server began a run of elections that did not end. The cause was not profiled, but depots were
taking over on a thread that other groups shared.

## An agent's true size

A class histogram of 200,000 idle agents of 100 bytes gave about 730 bytes for a resident with its indexes, 260 more on its leader, and 235 at its home.
The budget counted 2,000 and 240. It now counts 1,000 and 184, plus the names and the trail. Every member counts the leader's part, since one server may
come to lead all. Agents now share one empty map of outside lanes, and homes share hosts' names. The live heap of 2,000,000 such agents on a follower was 2,141 MiB,
where 0.4.0 took 1,860 MiB for 1,592,607 and then refused more.

In that run 867 creations timed out although there was room. A home refuses a creation while 512 wait for its depot, and the client repeated such calls from a
ration of 500 a second, which passed some over for good. One that the ration passes over now waits in the client's window.
