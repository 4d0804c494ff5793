# Only proof frees a device

**The problem.** In 0.5.0 a lock needed evidence of a lost command, so a restore failed open whenever the evidence was missing. Model testers showed ten ways to lose it.

**The rule.** A killed host's sound disk, a read-only one and an older copy can hold the same bits. So the only proof is a living process that the backup names.

- A process draws a token, and keeps it and its commands in memory across eras. In each session it tells the roster the token and the session's number.
- After a restore the roster frees a host only if the backup has its token, and the process has had the name to itself since before the cut.
- A command counts as lost if its cut number is later than the backup's, or if the backup has not heard of its session. Servers that are emptied or put back repeat cut numbers, but always cause a new session.
- Everything else is locked when it is first named, until the operator closes the restore. Lines on a disk only add locks.

## Options

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who notes the token | The roster, while commands go on | The depot, before the session begins: a commit more in each failover, and state to carry between districts. An image of the servers would still have the token |
| How an open restore is stored | As the shared connector with no name | A new record: a backup of level 6 is restored at level 6 |
| A host whose disk refused a write, and that ran through | Locked whole, as in 0.5.0 | Trusting its memory, which would be safe. `unwritable-host-locks-its-devices` demands the whole lock |
| Rewiring | Refused while the device is locked or its host unheard | Moving the lock: the new host may hold a clearance that frees the device |

## Cost

- A host that has restarted since the backup is locked whole, and all are if the backup is of level 6. `unlock --unproved --write-off` ends those locks at one stroke.
- Each session of a host that has connectors costs one small record in the roster. No command waits for it. A command no longer waits for the roster when a disk fails.
- The roster may take seconds to hear of a session, if it has no leader just then. A backup in between counts that session's earlier commands as lost. One of 40 seeds of `RandomRestoresTest` met that.
- Level 7 has four more records of the roster, and one more component in each of a host's question, its answer and the list of locks.

## What cannot be seen

Rewiring that the register is not told of. A host that is resumed from a snapshot of its memory. A second process that acts under a host's name and ends, while the first stays cut off until after the restore.
