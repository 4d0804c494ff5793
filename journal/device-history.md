# What follows a device

Nine fault scripts of 0.7.0 showed one mistake. The roster moved devices and removed hosts by its own state alone. But holds, unknown outcomes and spools are first known elsewhere, and the roster may never hear of them.
The options below were weighed by reading. Only the chosen ones were built.

## Holds and unknown outcomes

| Option | Verdict |
|---|---|
| Call a hold on a place pending until the roster has it | It ends the promise that a hold needs no roster |
| Number the register, and have depots locate their outcomes when it changes | Each outcome would need the number too, or a namesake's host would inherit it. A cut-off depot would still tell nobody, and each of 5,000 first assignments would change the map |
| Ask the depots before deciding | Chosen. It needs no stored state, and silence becomes a refusal |

`roster/DepotPolls` asks, and `roster/DeviceGuards` decides. A registered device needs only its host's depot. A device with no host needs all, since any host may have had it.
The way past a silent depot is a hold on the device's name, so no flag was added. Before finalising, a depot can only hand in its holds.

The first version gave the outcomes to the new host's depot after the assignment, and answered within 1.5 s whatever happened. A cut just then would have let a command pass. Now the roster tries the order without committing it, hands the outcomes over, and only then decides.

It also waited only for depots that a home had heard from, and judged by the same list a moment later. Seed 29 of `--sources` refused an assignment in a cluster that had only just formed. It now waits for all.

A removal at first needed its depot's word too. `agent-parked-on-removed-host` then could not remove a host while only the line between two leaders was cut.
So the roster waits half a second. The command has asked the depot itself, about the spool and about holds on the region that the roster lacks.

## Spools

| Option | Verdict |
|---|---|
| A drained host takes no new events | A host may stay drained for hours, and a revoked one cannot be told |
| Wait until the spool is empty | That of a busy device never is |
| Wait while an event is over a second old, and give a gap at every removal | Chosen. The gap covers the last moment, a dead host and a revocation alike |

Numbering assignments does not order two hosts' events. A spare that starts before it is assigned takes good events under another host's assignment. So does a former host that has not been stopped, and those are stale.
They differ only in whether the other host has delivered later ones. So the agent's mark keeps when its last event was taken (`source/Feeder`). That rests on hosts' clocks, which follow the servers'.
A clock that is over a second behind makes dead letters of a new host's first events, after a gap. One that is ahead lets old events through, also after a gap.

A standby reports beside the assigned host, so neither rule applies to it.

## Checks

`hopmail sim --devices` has three agents command three devices, while an operator moves them, removes hosts and places holds. `SpoolMovesTest` has the spools' stories.

Its first 230 seeds proved nothing. The check threw its violation inside a connector, where the host caught it, and two mutants survived. It now fails the run, catches both, and passes seeds 1 to 120.
