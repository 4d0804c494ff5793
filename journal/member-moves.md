# Moves of members

Model testers of 0.7.0 found six ways in which moves did harm. Each has a file in [bugs](bugs/README.md). This has the choices between fixes. The options that were not taken were judged by reading, and none was built.

## Who checks room

| Option | For | Against |
|---|---|---|
| The newcomer refuses to join | It knows its own heap | The map has changed by then. The move waits half done, and the other depots of that server already count the newcomer against their budgets |
| **The roster checks before it changes the map** | A refusal means that nothing happened. The planner tries another server | Heartbeats must carry sizes, so it needs level 9 |

A group counts in full from the start of its move, at the largest size that any member reports. Growth during the copy is `Headroom`'s matter, as before.
An order may fill a whole budget, and a move that nobody needs three quarters. Either may also go as far as a present member with no larger budget has gone. Otherwise a full cluster could not replace a dead server with its equal.

## Where a server's role is kept

A field of the server's record was the plain choice. But a restore compares those records with the cluster's file, and hosts are told when one changes.
So the groups keep it. Their founders cover most servers with no new data, which also mends a cluster that has already shrunk.

## A backup of a leaving member

Keeping the member after its move fails for `servers replace`, which revokes the server. Taking the same cut from another member loses the half-copied snapshot, which may be nearly the whole backup. So the move ends later.

## Three stories that failed at level 9

New clusters began to have level 8's features from their first moment, which shifted three simulated stories that had no margin.

| Story | What the trace showed | Change |
|---|---|---|
| `ManyCallsTest` | 6.1 copies of each call, against a limit of 6. A round came each second, and the fifth raced the answers | A round that was put off doubles the wait for the next. Clients with under 8,000 calls are never put off |
| `WeakLeaderTest` | Gaps stayed stretched for 5 s after the leader had recovered, with its thread 43% busy. A depot counts as behind for that long, to keep agents from hopping in | Gaps stretch only while hosts hold timers back at that moment |
| `SettlingTest` | Seven terms, against five. A leader left by itself, and the next time the roster relieved it. Each took that for a first spell | A leader counts the roster's relief as a relapse if it had seen stalls, and counts once for each time in office |

They then passed on seeds 1 to 4, 1 to 2, and 1 to 8. On seed 3, `WeakLeaderTest` takes its usual gap while the start's stretch still shows, by 0.1%.

The larger heartbeats then shifted a fourth. `UnevenProcessorsTest.aDepotThatIsBehindIsCopiedToAnIdleServerAndGoesThereInOneStep` had failed on two seeds in three before any change.
The only idle server of the region was seldom among the quickest, so the planner moved hosts instead of the depot. A depot that its processor cannot carry now goes to any idle server that is not slow, as one on a starved machine does. The story passes on seeds 1 to 8.
