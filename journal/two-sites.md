# Failing over between two sites

## The problem

Most utilities have two control centres. With servers in two regions, 0.6.0 made groups of three. The loss of one centre stalled four of eight groups in a trial, the roster among them, and a salvage refused to run on two servers.
Mail that the lost centre's pairs had acknowledged was nowhere else.

## The choice

Every group has two members at each site, and commits with three. **One site's pair then shares a member with every majority.** So that pair can elect a leader as safely as a majority can, whether the other site is dead or only cut off.
The only two quorums that share no member are the two pairs. All that an operator decides is which pair may act, and the only mistake that costs a right answer is to tell both.

The winner's first roll drops the other site's voters. From then on it is an ordinary group of two, and the way back is an ordinary change of members. `log/SiteRule` has the rules.

| Option | Verdict |
|---|---|
| A salvage from the survivors, into a new era | It replays every group twice in one process: 44 s for 200,000 agents in [the restore's measurement](restore.md), against a goal of 30 s for ten times as many. It also fences every lane and locks every device |
| A new era on the same data, so that greetings fence the old site | An era tells sources to rewind, and hosts to drop their agents and report lost commands. Each of those would need an exception. And of two sites that both failed over, the higher era would silently win |
| The roster fails over first, and then edits every group in the map | Two mechanisms in place of one, since the roster needs the same rule itself. The returning servers would delete their logs and copy everything |
| Revoke the lost servers, as a restore does | They could return only under new names and keys. Safety needs no such fence |
| Keep four voters, and let one pair count as a quorum for as long as the failover lasts | Every count of a majority would change, on the path of each commit |
| **One election by the pair, and a roll of two voters** | Chosen. Nothing is copied, and above the log it is a change of leader |

None of the others was built.

## The hard cases

| Case | Why it is safe |
|---|---|
| An entry is on only one survivor | The election needs both, so the longer log wins |
| A survivor has rebooted | Its disk may be old, and the other may lack the entry. Both must be verified, so the command refuses, and so does each group |
| A survivor's process has restarted | Its evidence shows that its disk is current. Its neighbour holds every roll that could have verified another boot of it, so that one witness is enough |
| Groups fail over at different moments | No group loses a commit, so mail and parcels between them are as in any two elections |
| The command is killed | It gives one order, which every link spreads. A group that cannot obey it waits, and has all four voters again after a rejoin |
| Hosts still hear the lost site | A lease needs a quorum's confirmation, and every quorum has a survivor. So no lease begins after the election, which is all that a new leader assumes |
| A survivor returns on a disk from before the failover | With the returning pair it would be three of four that know nothing. So an unverified member counts only beside its neighbour |
| A disk is emptied while there is one site | Each of two voters has every commit, so one sound disk is enough |
| The other site is lost during a rejoin | Its stale rolls still list four voters. So rolls carry the number of the last rejoin, and a pair needs a roll from after the last failover to the other site |
| An order arrives late | The same number bars a failover that has been rejoined |

The first version let any leader write that number. A leader that had slept through the failover then stamped its stale log as it woke. That was found by reading, and a leader now has a quorum confirm it first.

## Two failovers

Since 0.8.0 [the hosts prevent them](hosts-break-the-tie.md), unless an operator overrides that. They must then be noticed before the sites exchange mail. Two failovers with one number prove it.

| Where they are told | Verdict |
|---|---|
| In the greeting | Its layout is frozen, and links that are open would not hear |
| In the map | Hosts get only their part of it, and the two maps have the same versions |
| By landmarks, which exist | They halt one group at a time, only the one that is behind, and clients keep none |
| **On every link, ahead of the next frame, as the level is** | Chosen. A cluster with no failover sends nothing, and pays one comparison a frame |

A stolen host or client must not be able to stop a cluster. So a failover carries a secret that is derived from the roster's key, and the digest of the secret that the other site's failover would carry.
Any server can then check a claim without the key. A site that has not failed over keeps such claims, and the command checks them before it gives its order.

A client at first told a server of the other site's failover only with its next call, which might never come. It now tells every open link at once.

A restarted member forgets how much had committed. If the two pairs shared no term, a salvage would take them for one sound group with different tails. So it sees a fork in two disjoint pairs of voters.

## A second reading

A model that had not written this read the quorum rules against the argument above, and found no case that loses a commit. It then used a cluster at one site. Each of these failed a test before it was fixed:

| What went wrong | Why |
|---|---|
| At one site, a large hop or turn waited for ever | Its claim on memory needed three of the map's four members |
| After any failover, `hopmail join` failed, with its token used up | The link noted the failover in a temporary folder, which then could not be deleted |
| At one site with four servers or more, adding a host was refused | It was given a new district, which needs both sites |
| After a double failover, a server did not tell its hosts | It told a link only ahead of the next frame, and its members send none |
| A restore could not leave the layout | The layout's mark is among the revocations, which a restore keeps |
| A refusal showed `\u000a` | The CLI escapes line breaks in errors |

## What it costs

- While one server is down, a restart of its neighbour stalls their groups. In other groups of four it would not.
- At one site, each group needs both its servers. Growing to three or four members there would copy half the cluster's data at its worst moment, and is not done.
- The layout is a mark in the map's list of revocations, as a drill is, because a new cluster's map is needed before the cluster has a level.

## Figures

| Where | Until every group serves |
|---|---|
| Four real servers under load, on three shared cores, with the start of the command's JVM (`one-of-two-sites-is-lost`, eight failovers) | 5.0 to 7.4 s |
| The simulator, with 16 servers and 15 groups (`FleetFailoverTest`) | 3.2 s |
| The same with 200 servers and 181 groups (`-Dsites.servers=200`) | 3.2 s |

Three of those seconds are spent listening for the other site. The simulated fleet has no agents and charges no processor time, so it shows only that no step waits for one group after another.
A real fleet adds the time that its hosts and new leaders take after an outage, which has not been measured here.
