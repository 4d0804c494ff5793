# A backup of an emptied cluster destroyed the good ones

**What happened.** Servers that all start on empty disks found a new cluster, with the same authority and era, and cut numbers from 0.
A single backup then overwrote the folder's cut 0. A running `--follow` made the empty cluster the newest cut, and pruned every good one as its numbers passed them.

**Fix.** A manifest names the roster's founding, which is derived from the key that seals its landmarks. A folder refuses a cut of another founding in the
same era, and any cut that is not later than its newest. Numbers alone were not enough: a cut that is under way at the loss raises the empty cluster's.

**Found with it.** A job that waited for a group never noticed a restore whose map lacked that group, and now starts its round again in each new era.
A restore took the numbers back, so `--cut` could not name some cuts of the earlier era; the job now raises them past the folder's. A stale `latest` hid newer cuts.

**Tests.** `LastingBackupTest`.
