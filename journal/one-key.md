# What one key can do

A substation's host is the least protected machine in a fleet, and a `send` key is the one most widely handed out. On
0.2.0, trials with each showed that one key could harm everyone else.

| Seen on 0.2.0 | Choice | Turned down |
|---|---|---|
| A host committed 70 MiB under a name of 5,000 characters. A legal turn encoded to 94 MB, since kinds were not counted | One measure of an action, `TurnLimits`, used by host and depot, which is never under the encoded size. A breach is the agent's failure, so it pauses with the true reason | Closing the link, which would fail a whole host over one disagreement, and say nothing |
| Turns could add up past the limits on state, timers and effects | Checked as the turn is applied, with no pass over it unless the agent is within one turn of a limit | Checking before proposing: the leader's state is many turns behind its host's |
| A host pushed every operator's action out of the roster's 2,000 by toggling its drain | Each host keeps its own last two entries, and may drain itself 10 times a minute | A second shared list, in which one host could still erase the others. A fleet's restart alone overflowed the first |
| One client took all 4,096 lanes of an agent | Past 4,096, a client with fewer than 256 may still open one | A cap for each client under 4,096, which would break a lone client that uses them all |
| Sixteen slow uploads held the gateway's whole allowance | A body is charged as it arrives, and callers that hold little have a reserve | A deadline for bodies, which would fail a deploy over a thin line |
| Every cluster offered `Witness`, which records any effect on request | `verify` deploys it as a bundle | Leaving it off new clusters' lists only, which would keep it runnable in upgraded ones |

A host's key can still create agents on any host. Forbidding that would gain nothing, since it could create one locally
and hop it there, and both are things that agents are meant to do.

Checking effects at the depot exposed a miscount. A host that loaded an agent with outcomes waiting subtracted them a second
time, so a sound host could pass the limit. A working copy now counts those outcomes as unfinished.
