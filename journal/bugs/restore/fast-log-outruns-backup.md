# A backup never finished under overload

**Found by** `hopmail verify --overload --seed 7103 --district-size 1`, on seven cores.

**How it showed.** The backup started again and again for 150 s, and ended only when the load did. Nothing was lost.

**Cause.** A member keeps its snapshot for a backup only until its server's log has grown by 1.5 GiB since that snapshot, or by eight times the server's state. Here that took about 15 s.
A backup finds each snapshot at a random age, and an old one has both more log to copy and less time left. One of the six depots always ran out, which voids the whole cut.

**A first try.** If the log is so fast that this allowance lasts under 40 s, and an eighth of it is gone, the member first takes a fresh snapshot (`Renewal`). The backup already waited for a snapshot that is being written.
Keeping more log would also have helped, but would break the bound on disk space.

A single backup also reads more at once while it is under its rate.

That was not enough: the state still had to be copied within the allowance, and the seeds 8101 and 8103 failed in the same way.
Over a line of 1 MB a second the backup also failed on a quiet cluster. There one entry of 20 MB outlasted the timeout of every read.

**Fix.** Once the cut is taken, the backup has each member pin its snapshot and the entries up to the cut. The member goes on taking snapshots, so what is pinned does not grow with the load.
A member offers a fresh snapshot as soon as it has begun it, which leaves little log between that and the cut. A repeating backup takes this way for a group after it has lost three copies. Reads time out on silence only.

**Tests.** `DistantBackupTest.aCutOutlastsSnapshotsThatCannotBePutOff` and `oneEntryMayTakeAsLongAsTheLineNeeds`, `PinTest`, and the fault script of this name.

**Cost.** Disk for one more snapshot and its log in each group that a server gives to a backup, unless room is short. A single backup asks for fresh snapshots more often. The pin is a request of level 7.
