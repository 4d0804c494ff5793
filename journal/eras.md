# Eras

**The problem.** In 0.4.0 a restored group went on under its old identity. Terms, attachments, lane epochs, map versions and bundle
numbers each had to be raised above a future that nobody knew, and every one that was forgotten was a bug: `faults/restore` has
over twenty of them.

**The decision.** A restore makes a new era, and a link joins one era only (`node/Eras`). Whatever remembers the lost future is then
either in a process that begins afresh, or behind a link that is refused.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where the staged and the old data lie | Inside the data folder, with the parts moved one by one and `identity` as the journal | Beside it, with two renames: a data folder may be a mount point, or have a parent that its server cannot write |
| How a server and a host begin again | In their process | By exiting: nothing restarts a server that runs without a service manager |
| Which era a link states | Its node's, which follows the process's on the node's own thread | The process's: a frame that was queued in one era could be sent on a link that was greeted in the next |
| A roster that is founded with no era in its cluster file | Era 1 | The clock: a roster that had lost every disk would outrank its own cluster, and take its hosts |
| A restored era in `cluster.toml` | Left out | Written: empty servers could found a cluster that passed for the restored one |
| A host that shows a higher era | It is refused, and the next restore goes above it, if it is within 200 years | Believing it: one stolen key would stop every server |
| A server that missed a restore, or is back on an older disk | It keeps its data in `before-ERA` and joins empty, which the log's rules for empty disks make safe | Stopping until a person empties it: that person could only do the same. It still stops if no restore began the higher era |
| An admin's client that shows a higher era | It is refused | Believing it: a drill has the same authority, so one command with the wrong address would end the cluster in use |
| A wrong clock | The era is the clock's or the highest known plus a random step of up to a minute | Plus one: two restores on separate machines would get the same number |

**What is still patched.** A restored map's version starts at a thousand times its era. Hosts and clients keep a file of revoked servers
with only a version beside it, and old releases' files must still be read.

**The greeting.** Its first two records keep their layout, so 0.4.0 and this release can each name the other's version. The era and
the range of versions follow in a second record, which only version 6 and later send or expect.

**Hosts after an upgrade.** A server whose data has no era takes no hosts until the roster has taken one. That costs one election,
once, and every line of a host's record of commands then names an era.
