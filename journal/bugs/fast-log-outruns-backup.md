# A backup never finished under overload

**Found by** `hopmail verify --overload --seed 7103 --district-size 1`, on seven cores.

**How it showed.** The backup started again and again for 150 s, and ended only when the load did. Nothing was lost.

**Cause.** A member keeps its snapshot for a backup only until its server's log has grown by 1.5 GiB since that snapshot, or by eight times the server's state. Here that took about 15 s.
A backup finds each snapshot at a random age, and an old one has both more log to copy and less time left. One of the six depots always ran out, which voids the whole cut.

**Fix.** If the log is so fast that this allowance lasts under 40 s, and an eighth of it is gone, the member first takes a fresh snapshot (`Renewal`). The backup already waited for a snapshot that is being written.
Keeping more log would also have helped, but would break the bound on disk space.

A log can still be too fast. The state, and the log that grows while it is snapshotted, must be copied within the allowance.

**Test.** `FileStorageTest.aFastLogGivesEachBackupOneFreshSnapshot` has the rule. Only real processes show the failure, since the simulator's members share no log file.
