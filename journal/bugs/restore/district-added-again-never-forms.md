# A district that was added again after a restore never formed

**Found by** a model, as tester of backup and restore. The model that fixed it found the two twins, in the simulator.

**How it showed.** A server and a district were added after a backup, and again after its restore, on the same folder. The server ended once with "a group needs a member", and the new depot never elected a leader. Twins: one member on an old disk with the first depot's log kept the lost agents and never got the new ones, in silence; and a host that had kept running raised a false `went-back` alert.

**Cause.** The new depot gets the number of the one that was taken back, and started again from term 1. So the `left-` note of the first barred every candidate of the second, and the first's entries passed for the second's. The crash came from giving a running member a map that lacks its group.

**Fix.** A member ignores a map that lacks its group, until the roster confirms that map and it is stopped. The server then keeps no note of such a group. A group that is founded after a restore takes its map's version as its first term and as its restore stamp.

Not chosen: emptying the folder as soon as such a map is heard. A spare can bring the map of an earlier restore, and that would delete the backup that has just been put back. Group numbers from the clock would not fit in an `int` for long.

One narrow case [was fixed later](../log/district-founded-from-lost-log.md).

**Test.** `DistrictAddedAgainTest`, whose three cases failed first, and `FileStorageTest` for the note.

**Cost.** No change of format. Speed was not measured.

**Since 0.5.0** [a restore makes a new cluster](../../restore.md), which replaces this fix. The case is checked by `DistrictAddedAgainTest`.
