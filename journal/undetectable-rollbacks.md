# Rollbacks that nothing can detect

A member can notice that it has gone back only by comparing its disk with something that did not go back with it: its
machine's memory, its folder's anchor, or another member. Each case below takes all of those back, or out of reach.

## A machine that resumes from a snapshot with its memory

Take members A, B and C, and two runs.

1. A is snapshotted with its memory at time t. C is cut off. A and B commit an entry. Then B is cut off, A is put back to
   the snapshot, and C can reach A again.
2. A is paused at time t. C is cut off, so B commits nothing. Then B is cut off, A wakes, and C can reach A again.

A has the same memory and disk in both, and so has C. Their clocks agree, and they exchange the same frames. So they act
alike in both. In the second run they are a healthy majority, which has to serve. In the first, that loses the entry.

That holds only if A's clock is the same in both runs. Its peers' clocks show a longer loss, so [such a server counts as rebooted](lost-time.md).

A second reading found the argument sound, for groups of three and five and while no witness is heard. It shows only that the loss cannot be prevented.
Noticing it afterwards is another matter, and is possible but for the next case.

## A short fork, long ago

Suppose that a log kept a summary which told, for any shorter log of the same leader, whether that is its own beginning. Trying every candidate for the first entry,
then for the second, and so on, would read the whole log back out of the summary. So no summary of bounded size judges every fork, and a resumed leader need not
notice anything by which to mark the place. A snapshot's [trail](bugs/restore/snapshot-hides-a-fork.md) therefore thins with age.

## An earlier folder on another machine, after `trust-disk`

The same two runs, with "snapshot" read as "its folder is copied to another machine and trusted there". The first
machine's evidence is true of its own folder, and C has heard of no later boot. Without `trust-disk` a majority would have
verified that boot, so C or B would know. On one machine the later boot deletes the earlier evidence.

## Images of every disk at one moment

With the anchors left in and the machines rebooted, these are a power cut in every bit that a server has. A power cut must
need no operator.

## What was checked again for 0.6.0

| Claim | Verdict |
|---|---|
| A resumed machine and a laggard cannot be stopped | It holds in groups of three and five, where two majorities may share only that machine. In groups of four and six they share two members |
| A resumed machine is harmless without a laggard | It was false in any size. A resumed leader [forked its log](bugs/log/resumed-leader-forks-its-log.md), which is fixed |
| Images of every server and host equal a power cut | It holds. No part can be fixed |
| So do images of most disks while the witnesses are silent | It holds. Waiting for every witness would not help either, since only a client may know of the last commit |
| A witness's power cut takes its landmark back by half a minute | Fixed: `seen` is synced within two seconds, at the cost of one sync in that time (`SeenFileTest`) |
| A witness that missed 128 elections is not judged | [Fixed](bugs/restore/late-witness-is-not-judged.md): snapshots keep the terms that rolls forget |
| A home that went back can create a name twice | [Fixed](bugs/mail/home-forgets-depot.md), unless [the roster went back too](#a-depot-that-started-after-the-images) |

## Waits that this forces

After a power cut, one silent depot stops a home's creations. Take two runs.

1. The home's disks are imaged. It creates a name in that depot. The power fails before any other group hears from it, and the images go back.
2. The power fails at the moment of the images.

Every running machine has the same bits in both. In the first, creating that name makes a second agent, and any name may be the one. So all creations wait.
A second group could witness each creation, but that would stop creations whenever it is down, and its disks are mostly the home's own.

Likewise a rebooted member of three cannot tell its disk from an old one. If another is down, only that one may have the last commit. Groups of four go on.

## A depot that started after the images

Take two runs, with depot D silent at the end of both.

1. The home's and the roster's machines are imaged. D starts for the first time, and the home creates a name there. The power fails, and the images go back. D's servers and every other witness stay off.
2. The power fails at the moment of the images, and D never starts.

Every running machine has the same bits in both, its founding marks included. In the first, creating that name makes a second agent.

- If D was added to the map after the images, the second run is a plain power cut from which every group has returned. It must serve, and there is nobody to wait for. So no rule ends the case.
- If D is in the imaged map, [the home waits for it](founding.md#depots), which costs only time.

## What a witness can tell afterwards

A host or another server that did not go back is outside all three cases, and [halts the group](witnesses.md) when it is heard. It cannot prevent the
loss: a group that waited for every host's word would stop whenever one is off.

## Uneven copies by 0.3.0

Agent A in one depot can write to B in another. Take two runs.

1. A handles a message and sends a letter to C, in its own depot. All servers are stopped and copied.
2. B's depot is copied. A handles the message and also sends a letter to B, which saves it. Then the other groups are copied.

B's depot has the same state in both, since nothing reached it before its copy. A's outbox drops a letter once it is saved, and keeps only its last number, with no
receiver. A snapshot then covers the entries that named B. So A's depot need not differ either. The first backup must be
restored, and the second has lost a letter. Times do not help: in both, A's last entry is later than B's, by as much as you like.

Only the release that makes the copies could have left proof, as this one [does](bugs/log/uneven-copies-lose-mail.md). Reading old lanes and entries would catch some
recent letters, and promise nothing. Refusing every backup of 0.3.0 would teach operators `--accept-loss`, which drops checks that do work. So such copies
have to be made as the manual says, with all servers stopped. `UnevenCopiesTest` has the expected failure. It drops the frames that 0.3.0 lacks, and does not run that release.

## A home from before a retirement

An agent retires, and its depot buries it. Take two backups of every server.

1. The home was copied before the retirement, and the depot after the burial.
2. The home lost those commits, and went on from its old disks. All servers were stopped and copied before it had spoken to the depot.

The folders can be the same, and the second may be the only backup there is. So `--accept-loss` has to pass both, and the home then has the agent as alive.
Without that option both are refused. A home that goes back while the depot does not is refused even with it, since restoring every server remains.
`RestoredHomeTest` has the expected failure.

## Why four cases have no fix

Each row has two runs that every running machine sees alike, and that need different answers. Waiting does not help, since nobody is left who could end the wait.

| Case | One run | The other |
|---|---|---|
| An old fork is missed | Two long logs are equal | They differ in one old entry. To part every such pair, a summary must be as large as the log |
| A restore leaves servers serving | The old servers are off | They serve behind a cut. The restore hears the same silence, and they see the same frames as with no restore |
| Every machine goes back | Power is cut at one moment | All disks go back to images of that moment |
| A name is created twice | Power is cut before a depot is added | The home and the roster go back to then, and the depot is silent. No running machine has a bit that names it |
