# A server added since the copy made the restored ones delete their groups

**Found by** a model, as tester of the earlier testers' leads.

**How it showed.** After a restore, one such server started on its own disk. The restored servers took its map, and deleted a depot with acknowledged mail.

**Cause.** Any server's map of a higher version stopped members and deleted their data at once.

**Fix.** A map from a peer can only start members. Stopping and deleting wait until the roster's leader, confirmed by a quorum, has answered with that very version. After [the step](restore-of-copies-made-in-turn.md) the roster's map outranks the lost ones, and members ignore servers that it lacks.

**Test.** `RestoreTest.serversAddedSinceTheCopyDeleteAndOverwriteNothing`.

**Cost.** A removed server keeps its data, since the roster no longer answers it.

**Since 0.5.0** [a restore makes a new cluster](../../restore.md), which replaces this fix. The case is checked by `RestoreTest`.
