# A cluster is founded by a command

Machines that are installed again from their first files are a first start in every bit. 0.6.0 let them begin a cluster, and then counted the hosts that remembered another log.
Until most had been heard, old agents were unknown and their names could be created again. A group with no leader in that time never got the count. `WitnessTest.norBeforeAnyIs` showed it.

Only something outside those machines can know that the cluster has run. The operator's folder is such a place, and must be kept anyway.

| Option | Verdict |
|---|---|
| `init` puts a permit in each machine's files, as a `format` step would | A reinstallation copies the permit again |
| A permit that expires | It guesses how long a setup takes |
| A flag on `hopmail server` | It stays in the unit file |
| Any admin command founds a cluster that waits | `status`, from an old copy of the folder, would found it again |
| **`hopmail found` tells the running processes, and marks the operator's folder** | Chosen. No disk image or kit holds the permit |

A new cluster has no level, so its servers would refuse a request of level 8. The command therefore sends `TrustDisk` to each supervisor, and no format changes.

Clusters in one folder get the file `founded/permit`, which lies beside the marks that outrank it. The fault scripts' rigs write that file too, since they start servers in any order and with older releases.
`cluster-is-founded-once` and `OperationsTest` use the real command.

## Depots

Depots are added while a cluster runs, so the roster's leader is their permit. A depot whose servers were all reinstalled, while the roster lives, is thus founded again and halted by its witnesses, as before.

A home used to wait after a power cut only for the depots that it or the roster had heard from. Images from before a depot's start [hid it from both](undetectable-rollbacks.md#a-depot-that-started-after-the-images).
Now it waits for every depot in its map. A home that has just been founded does not, or one district that is installed late would stop all creations.

That wait needs a way out, so removing a server from a depot that never formed gives the depot other founders. The roster's list of depots that homes have heard from says which have formed.
Two lost founders may still have committed a first roll that nobody heard of. If both return before their removal has revoked them, [nobody hears that log](bugs/log/removed-founders-unseat-new-depot.md).

## What is left

A copy of the folder from before `found` could found machines that had all lost `founded/`. Now `init` notes a file's time of birth, as servers do for their data folders, and a copy needs `--afresh`.
The price is that a folder which is copied to another machine before its first use needs that option too.

That leaves an image of the operator's whole disk from before `found`, and a copy that keeps times on a file system which has no time of birth. Only a host of the old cluster tells those from a first start, [if one is in reach](bugs/restore/old-hosts-show-that-a-cluster-is-not-new.md).

At first any folder without a note of a founding could found. That included every folder of 0.6.0, and one whose `found` was killed just before it saw its success.
Now `init` notes that the cluster is new, and a `found` that was cut short goes on only with the same processes. In every other case the operator must say `--afresh`.
