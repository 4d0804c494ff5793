# Finding hosts, and staying on one

The feeder example had to be told each switch's host, and its indicators were agents that any crash carried away from
their switches. Neither fix was allowed to cost an ordinary message anything.

## Where the directory lives

The sizes are arithmetic for 5,000 hosts with 20 devices of 12 bytes each. None of the losers was built.

| Option | Cost |
|---|---|
| In the cluster map | 1.2 MB more in a map that goes whole to every server and client, and a new version for each host's first start |
| A copy on every host | 6 GB across the fleet at a cold start, some of it over narrow lines, used or not |
| **In the roster, asked by the question** | Nothing until an agent asks. Then one round trip, and an answer as long as its list |

Hosts report their own devices, so the directory cannot drift from the connectors' settings. A stolen host key can claim a
device, which is why `hostOf` throws at two claimants and never picks one. Reports and questions skip the roster's queue of
decisions, where a fleet's first start would have stood ahead of every operator.

## A synchronous call on an answer that may be missing

| Option | Why not |
|---|---|
| Answer in a later turn, as a device's read does | Every caller needs a state machine for what is nearly always known |
| Block the handler | An outage of the roster would run into the 30 s limit and pause agents, and use up the host's threads |
| **Abandon the turn and run it again** | Chosen. Handlers must bear a second run anyway |

An abandoned turn may have changed the working copy. A log of undo steps would cost every turn, so the copy is loaded again
instead, and only if the turn had written. A turn is void once it has missed an answer, even if its handler catches the error.

Answers expire after 10 s, so a turn with many questions on a slow line could lose its first answer before it had its last. Each
fetch therefore renews whatever that turn asked over 5 s ago.

## Staying

The wish is replicated, and the rule that applies a departure enforces it, since the turn that asks may be in flight when a
drain decides. Being parked is known to the leader alone, and a new one works it out again.

An agent stays on the host that it last chose, not the one where the call ran. Otherwise an agent that was created during a crash
would settle for good on whichever host stood in.

A local effect holds up a hop, and on a dead host it never ends. An operator's move of a parked agent is therefore made as a
rescue, after which that effect ends as refused or unknown.
