# A client that is too busy to listen

## The problem

In a run of `workloads/grid.toml` on 200 servers, agents recovered from a region's blackout in about 10 s. The bench's 406,000 probes took 47 s at the median, and 65 s at most.
A probe opens a lane and posts one message. Six clients sent them, with about 68,000 calls and a third of a core each.

The driver's flight recording showed that the clients dropped lines throughout, and until 20 s after the dark servers had returned. About 40% of their time went on walks over all their calls.

## The cause

In the simulator, a client with enough processor time recovers in under 4 s. One that is short of it collapses:

1. A burst of calls keeps its thread busy for seconds, in which it writes and reads nothing.
2. Its timers then find that healthy leaders have been silent. It asks followers instead, and drops lines that have been silent for 3 s.
3. Every call on such a line is sent again, which is the next burst.

Any election adds a round of repeats. And a call that has missed three times was sent again within a ration of 500 a second, which is over two minutes for 68,000.

## What each change gains

`ClientRecoveryTest` has 30 servers in three regions, of which one goes dark with its hosts. One client sends 30,000 probes, and needs 19 s of processor time for them without any repeat.
The table gives the last probe's time. The column "Without it" keeps the other changes.

| Change | Story | Before all | Without it | With all |
|---|---|---|---|---|
| Time in which the client's ticks are late does not count as a line's silence | That blackout. Frames for each probe are in brackets, and two are needed | 96 s (11.5) | 40 s (4.6) | 21 s (2.0) |
| Rounds of repeats wait until the client has caught up | The same with 15 servers, depots whose writes take 0.7 s, and a client that needs 7 s | 19.7 s (4.9) | 20.0 s (4.9) | 14.8 s (3.1) |
| A question that finds a lost call pays for two more | Nine servers and 20,000 probes. For a second, nine calls in ten are lost between homes and depots | 26.4 s | 26.3 s | 1.5 s |
| Calls that wait for the ration are spread over ticks | The same | 26.4 s | 6.8 s | 1.5 s |

The last three gain nothing in the first story. A question to a depot that is merely slow is answered after the call itself, and so earns nothing. That is why the refund cannot bury such a depot.

Calls are also indexed by group now, so a closed line, a new leader or a round looks only at one group's calls. The simulator charges for frames and not for walks, so the recording's 40% is the only figure for that.

## Wrong guesses

| Guess | Finding |
|---|---|
| A client waits too long for a dark member that it has guessed to be the leader | A patience of 250 ms for a new line's first call changed no time by more than 10 ms. It was removed |
| The same wait explains why 1,000 probes took 3.5 s after one leader was killed | A new client takes 0.16 s for that in the simulator. The recording shows that the probes were those clients' first calls. They read the map of 20,000 hosts, and then shook hands with servers until 3.5 s after the kill |

The bench now connects those clients before the load starts. That leaves a new client's start out of the recovery, and does not make it any faster.
The bench also spent over 4 s just after each kill on looking up 2,000,000 agents' hosts in the map. It now looks up each host once.
