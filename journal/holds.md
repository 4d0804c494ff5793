# Holds

## The problem

Nobody could stop agents from switching a line that a crew was on. In the test kit a waiting command still acted after `pause` and after `retire`. `drain` stopped it, but evicts every agent and needs the roster.
One agent could also close a switch whose outcome was unknown to another.

## When a hold is in force

A depot commits each attempt before a host makes it, so a depot that has the hold releases no more. The hard part is the attempt that was released just before, to a host that cannot be reached.

| Option | Verdict |
|---|---|
| Wait until every host has answered | One dead host would keep an emergency stop pending for ever |
| Renew no lease until the host has acknowledged its holds | Safe, but every hold would stall all of a host's commands for a disk write, or for 5 s on a disk that hangs |
| Rely on the order of frames | A lease's renewal is a control frame and passes others, and a long list of holds travels as bulk |
| Name the digest of the host's holds in each renewal | Chosen. A host with other holds takes no lease from it |

With the digest, the leader keeps no time for each host. Every lease that lacks a hold began before the leader applied that hold, so the hold is in force one lease later: 2.25 s, or up to 36 s for a command that was put off.
A host's acknowledgment only makes that sooner. It counts only for its own process, since an earlier one may still have a lease.

Nothing runs for each host in each tick. A change visits each session once, and an idle cluster sends no frame about holds.

## Where holds live

Putting them in the map would have needed the roster for a stop. So the client sends a hold to the roster and to every depot at once, and each commits it by itself. Copies merge by union, and only the roster's book removes one.
The id is a digest of the request, so two groups cannot give one id two meanings. Released ids are remembered, 20,000 by the roster and 1,024 by a depot. A copy that comes later than that brings the hold back, which is the safe mistake.

Two ways round a hold were found on paper, and each has a test and a mutant:

- A host moves to a depot that lacks the hold. The old depot's word that it has let the host go now carries the holds.
- A host joins a depot that no client asked. A depot now releases no command until it has had the roster's book while in use. That also covers restored depots, so a restore changes only the roster's book.

Every depot has every hold, and a hold on a device's name goes to every host. Sending it only to the device's host would have rested on the register, which a shared connector ignores and which may lag a rewiring. The price is the limit of 2,000 holds.

## A depot that missed a hold

A depot is cut off, and a hold is placed and released meanwhile. The depot then gets its hosts back, but not the roster, and sends a command that the hold covered. 0.7.0 left that as it is, for the reasons below. [0.8.0 refuses instead](one-verdict.md#an-old-command-needs-the-rosters-word).

Take a second run, with the same cut and no hold. The depot gets the same frames in both, so it must do the same in both.

| Option | Why not |
|---|---|
| Send no waiting command until the roster has answered | Every retry and every queued command in the fleet would stop whenever the roster has no majority, though no hold may ever have been placed. A faulted feeder is most likely during just such an outage |
| Refuse to release a hold until every depot has had it | One dead depot would keep an emergency stop on the whole fleet. And the depot that lacks the hold would send the command all the same |
| Ask the other depots too | It shortens the list of cuts that do it, but a depot that is cut off is usually cut off from all |

So the depot asks the roster and waits for a second. The hold was pending at those hosts throughout, so nobody was told that they were safe.

## A shared connector that the recording host lacks

Such a host binds the command as a local one, so its depot judged it only by the place of that host. A type with a grant for one region could then use a shared connector. A command could also outwait a hold on its device at another host.
Only the host that sends the command knows what its connector is. So each release now says why the command is to be refused if its connector is shared (`OffLimits.refusalIfShared`). Refusing every such command would have broken programs of 0.6.0 that have neither grants nor holds.

## The restore's stop and its locks

A lock ends each repeat of a lost command as unknown, and counts it. If the depot refused commands under the restore's stop, agents would hear "refused" for work that had acted, and no lock would ever balance. So the depot leaves that one hold to the host, whose gate asks the locks first.

Letting commands wait under the stop was rejected: its release would fire them all at once.

## Unknown outcomes

Making each one a hold would have sent it to every depot and filled the book after a large failure. Instead each depot keeps a table. The agent's depot tells the depots that may command the device, and they ask the agent until it is resolved.
Within a depot the device is held from the very entry that makes the outcome unknown. Another depot holds it once it has heard, so a cut between two depots delays that.

## Numbers

`EmergencyStopTest` stops 5,000 simulated hosts in 20 districts, at rest and while the depots commit under a third of what they are offered. The caller heard that it was in force after 0.14 s and 1.75 s of simulated time. It has not been timed on real machines.
