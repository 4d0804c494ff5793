# Emptied servers served until a host was heard

**Found by** a model, by reading, and then in the simulator.

**How it showed.** Every server lost its data while the hosts were off. The servers founded all groups again, and called old agents unknown.

**Cause.** All that told a first start from a later one was in the data folder.

**Fix.** A member that sees a commit leaves a founding mark for its group and era, in `founded/` in the cluster's folder. A marked member neither stands with an empty log nor backs a candidate that has one (`log/Founding`).
A founding needs every vote, so one mark stalls the group, and `status` says why. A restore ends that, as does `trust-disk --accept-loss`.
No mark is left before a commit, so a first start that is cut short begins again. Marks of an earlier era or another cluster do not count.

**Test.** `FoundingMarkTest`, which also cuts the power every 3 ms of a first start, and `emptied-servers-wait-for-a-restore`.

**Cost.** An empty file for each group and era, and no frame or record. Starting afresh takes one more folder to delete. A group whose disks were all emptied now stalls, where a witness used to halt it.

**What is left.** Machines that lose the cluster's folder too, and are installed again from the files of their first start, are that first start in every bit (`WitnessTest.norBeforeAnyIs`).
The operator's folder could note that it has reached the cluster, and pass a mark on with each server's files. That has not been tried. A mark is written a moment after the first commit, and not at all in a folder that takes no writes, which the log says.
