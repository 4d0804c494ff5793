# A restore shuts out every server that took no part

## The problem

In 0.6.0 a server that missed a restore was let back in, and a server's promise to stand still could lapse. Four known issues and four leads came from those two choices.
All were found by reading or by testers, and two had failing scripts: `take-over-misses-a-later-server` and `reused-address-blocks-restore`.

## What was chosen

| Rule | What it ends |
|---|---|
| A silent server is revoked | A server that had begun a dead restore with a higher era can no longer bring that era back, even if all others were emptied |
| While it is bound by a promise, a server takes an era only from the servers of that restore | The same, by way of a server that has not yet switched to the map that revokes it |
| Only the command withdraws a promise | An emptied server cannot free the others. A revoked server or a dead spare is not waited for, since nobody is asked |
| Certificates carry a generation, and a take-over revokes all lower ones | Hosts and clients refuse a server whose name nobody knows |
| Restored servers dial those that were shut out | A majority that was only cut off stops when the cut ends |
| A client keeps its links by name and address | A call for a removed server went down the link to the one that had its address, which then saw every step twice |

The fence is made of entries in the map's list of revocations, as holds are. So it needed no new record, it works for a backup of level 7, and the list that hosts, clients and join tokens
already carry brings it to them. `cluster/Fence` knows nothing of backups, so a failover between sites can use it.

## Other options

None of these was built or measured.

| Option | Why not |
|---|---|
| A fresh authority for each take-over | Someone would have to visit each of up to 5,000 hosts |
| An old server stops when it is shown a certificate of a higher generation. This was the plan | New servers have those certificates before the restore, so a standby site, or anyone who had dialled it, could stop the cluster in use. An era is named only once it has begun |
| Hosts carry a signed notice of the new era to old servers | A host that still has its old servers never dials the new ones, so it has nothing to carry |
| A counter as the generation | Two take-overs from one old copy of the folder would get the same number. It is taken from the clock, and is at least one more than the folder's |
| Hosts and clients refuse earlier generations after every restore | The servers that took part keep their certificates, so each host would need the list of exceptions, and a server with a company's certificate could be locked out |

## What went wrong

Keeping links by name made `announced-era-is-given-up` fail twice in a row: with syncs of 5 s, no server confirmed the announcement. It had done that once in 0.6.0, unexplained.
A client gives up a link after 3 s of silence and asks again, and each repeat queued a sync of its own behind the last. Probably one server's link had been kept alive
by the client's other calls to that address. A repeat now waits for the first sync.

## What it costs

- A command that is killed between the promises and the announcement leaves the cluster standing still. The roster does not serve then, so the next restore holds clients and hosts.
- A server that was only down for maintenance must be added again under a new name.
- Each restored server dials one shut-out address every 3 s, until an operator removes that server.

## What is left

- While a cut lasts, nothing can stop the servers behind it.
- A server on an old disk of an earlier *restored* era can still pass on a dead restore's era. [An emptied one cannot](bugs/restore/dead-restore-returns-through-emptied-server.md).
- The simulator has the promises, the revocations between eras and the dialling. It has no certificates, so generations are tested on real links, in `NetworkTest` and the fault scripts.
