# A restore makes a new cluster

**Problem.** In 0.4.0 a restore put copies of folders back in place, and `hopmail restored` then patched each counter to outrank a future
that nobody knew: terms, attachments, lane epochs, map versions, bundle numbers and group numbers. Rules for "old work" stayed on
every turn's path for good. Over twenty files in `bugs/` are about a counter or a case that this missed, and five known issues were left open.

**Choice.** A restore begins a new era, which no link of the old one can join. The command rewrites each group offline, so the new era
starts with no parcel, pointer, attachment or channel number, and no rule for restores runs afterwards.

| Question | Options | Taken, and why |
|---|---|---|
| Where the rewrite runs | In each leader, by log records; in the command | In the command. It sees all groups at once, so homes are rebuilt from depots and need no comparing |
| Memory | All groups at once; one at a time | One at a time, at the price of two replays after the one that verifies. Between them it keeps only names and parcels |
| Where the new data waits | Beside the data folder; inside it | Inside, since a data folder may be a mount point, which cannot be renamed |
| A server that is off | Wait for it; leave its members empty; give it no groups | No groups. A group's first election needs every member, so one empty seat would stall it |
| Which servers | The backup's; the present ones | The present ones. With the backup's, a replaced server had to be taken off every host's list of revoked servers, which was the cause of three bugs |
| Revocations since the backup | Lost; kept | Kept, if any server knows them. Otherwise a restore lets a leaked certificate in again |
| How new servers wait | A state of their own; groups with no founders | No founders, which the log had a rule for already. Restored groups have none either, so empty disks never found them anew |
| Who may restore | The authority's key; any admin | Any admin, who can already deploy code and purge mail. A server could not check the key without a second kind of certificate |
| Salvage of a cluster that partly serves | Read it live; pause it | Pause it. Without the pause, `SalvageTest` loses mail that healthy depots acknowledge between the reading and the switch |
| How that pause ends | A lease that is renewed; with the command's link | With the link, so a killed command needs no timer. The command checks before it announces that no member went on |

**Copies of 0.4.0.** Its logs say which entries of other groups they rest on, so reading those records is enough to prove copies even. Nothing writes
them any more. 0.3.0's and this release's copies hold no such proof, and go by `--salvage`. 0.4.0 also took one copy of three, which
could be hours behind with nothing to show it, so now a majority of each group's copies is needed.

**Left out.** A restore onto new machines does not tell the old servers of the new era. A drill on the same network would then stop production.

**Numbers.** For 200,000 agents with 1.5 GB of state, on 4 busy cores with the servers: 3 s for the files' checksums, 12 s to verify, 5 s for the
census, 18 s to rewrite and send, and 6 s until every group served. It ran in a heap of 1 GiB. Verifying takes longer than the census, which replays the same data, since it also
hashes every agent for its digest.

**What went wrong.** The first version sent each chunk of a snapshot in one call. Every simulated test passed, and `hopmail verify` then failed on its first run: a chunk with large
agents is over the limit for a client's frame, which the simulator does not enforce. Snapshots now go in pieces of 256 KiB, twelve at a time.
