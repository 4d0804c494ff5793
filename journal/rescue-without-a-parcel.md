# A rescue that moves no state

This is a design. None of it is built, and every gain is an estimate.

## The problem

When a region goes dark, each of its depots elects a leader elsewhere within a second, and that leader has every agent's state. But a host serves one depot only.
So each agent is frozen into a parcel, written to a second depot's log, reported to its home, and told of in bulletins. Every hint and address of it becomes wrong at once, and its waiting mail is sent again.

In a run of `worst-week.toml` on 100 servers, the hosts were declared down 2.1 s after the cut, and the backlog ended 8 s after it. In the grid's blackout, half of the agents answered after 13 s and the last after 22.
The surviving leaders also take on a quarter more agents, just as they are busiest, while the dark depots' new leaders end up with nothing to do.

## The idea

The agent stays in its depot, and runs as a **visitor** on a live host of another district. That host opens a second uplink, to the agent's depot.
A rescue is then what a hop inside a district is today: one record and one load. Mail, hints, pointers and homes do not change.

| For each agent | Today | As a visitor |
|---|---|---|
| Commits before it runs | 2, in two logs | 1 |
| Its state crosses the network | To the other leader, to two followers, and to the host | To the host |
| Other writes | The landing's acknowledgment, the home's, the pointer's end | None |
| Hints that go wrong | One in each depot | None |
| The way back | A second parcel | One record and one load |

## Lent hosts

Each depot borrows as many hosts as it has, drawn from the other regions by a pure function of the map. So no roster is needed during the outage, and each host is lent to about one depot of every other region.
When one region is dark, a quarter of the hosts in each of the other four have a second uplink. A lent host dials only when its own leader passes on the borrower's request, since standing links would double a host's idle cost.
A leader asks as soon as [its district falls silent](silent-regions.md), so the handshakes overlap the wait before hosts are declared down. A wrong guess costs those handshakes.

Such a host carries twice its agents. Borrowing four times as many would spread them evenly, but a leader's packets grow with its uplinks. That needs measuring.

## Records and frames

All need a new level, and a host that runs the release before is never lent.

| What | Content |
|---|---|
| The record `Depart`, as today | A host of another district, with this depot as the target. `HopRules` already treats that as a hop inside the depot |
| A mark on the resident, and in its image | It visits. Without that, `LeavingHosts` sends on any agent whose host the map puts in another district |
| The frame `Borrow`, between leaders, and from a leader to its hosts | The borrower's term, its members, and the hosts that it wants |
| A beat and a welcome that name their depot | A host keeps a session, a window of turns and a list of copies for each depot |

## Invariants

1. **One depot commits an agent's turns.** It is the same depot as before, so attachments, incarnations and lanes work unchanged. Exactly-once and order need no new argument.
2. **A host keys copies by depot and attachment.** Attachments are unique only within a depot.
3. **Only a host's own depot gives it leases, holds and bound commands.** A visitor's command for a shared connector, or for a device of that host, first makes it leave by parcel, as an agent goes back to its chosen host today. So each device still has one queue and one verdict.
4. **A visitor is never the reason that a host is called safe.** A drain ends its visits, and the host itself counts them.
5. **A visit ends.** Once its chosen host has been fit for 10 s the agent goes back. After five minutes, or when its host is removed, it leaves by parcel at the pace of returns.
6. **Blame stays with the agent's depot.** A host reports a crash to each depot that it served, since one district's visitor may kill another's agents.

## What could break

| Risk | Why |
|---|---|
| The borrower's leader is cold, and shares its server | Today that server is relieved within seconds. It would now carry its depot's whole load and backlog for the outage. With 160 servers left for the grid's 140 depots, some would lead two |
| No vote to spare | A fifth of the agents would stay on groups that have lost a member, and whose hosts are all in other regions. Today they spread over the others, of which about half have lost one too |
| Backups' cuts | A host's record of commands assumes one rising cut number. Invariant 3 keeps visitors out of it, but a turn's evidence for witnesses must be kept for each depot |
| Rights by region | A grant follows the host's region, and so must be judged by the host and not by the depot |
| Holds on a region, and revocations | Each reaches a host through its own depot. A borrower with an old map could keep a revoked host, so its uplink must obey the same count of revocations |
| A host's memory | Two depots each believe that it has room. `NoRoom` already refuses a load |
| `Host` and `DepotLinks` | Both assume one uplink throughout. This is most of the work |

## The estimated gain

A dark depot of `worst-week.toml` has 14,300 agents and about 25 MB of state. `EvacuationTest` reseats 25,000 agents in half a simulated second, and a real leader at 60 µs a load would need 0.9 s.

| From the cut, s | Today, `worst-week.toml` | As visitors |
|---|---|---|
| A new leader | 0.9 | 0.9 |
| Hosts declared down, and the wait for the last failures | 2.4 | 2.4 |
| All agents run | 6.6 to 9.7, after a kill | 3.5 to 4 |
| The backlog has gone | 8 | 6 to 9, since 14 leaders work it off in place of 56 |

So it halves the wait for a first answer, and takes the flood of parcels off bystanders' leaders. It does not shorten the backlog unless the borrowers' leaders are warm and alone on their servers.
Bystanders that [hopped in at the cut](silent-regions.md#what-is-left) would still wait for 2.4 s.
