# A backup never finished under overload

**Found by** `hopmail verify --overload --seed 7103 --district-size 1`, on seven cores.

**How it showed.** The backup started again and again for 150 s, and ended only when the load did. Nothing was lost.

**Cause.** A member keeps its snapshot for a backup only until its server's log has grown by 1.5 GiB since that snapshot, or by eight times the server's state. Here that took about 15 s.
A backup finds each snapshot at a random age, and an old one has both more log to copy and less time left. One of the six depots always ran out, which voids the whole cut.

**Partial fix.** If the log is so fast that this allowance lasts under 40 s, and an eighth of it is gone, the member first takes a fresh snapshot (`Renewal`). The backup already waited for a snapshot that is being written.
Keeping more log would also have helped, but would break the bound on disk space.

A single backup also reads more at once while it is under its rate.

**It is still open.** The state, and the log that grows while it is snapshotted, must be copied within the allowance. Seed 7103 then passed, but the new seeds 8101 and 8103 failed in the same way. Which copies they lost was not traced.
`faults/restore/fast-log-outruns-backup` shows a backup that starts again and again over a line of 1 MB a second. Its control, with an almost idle log, fails too, with "no member that gives its log". So it does on `eb5f2718`, before these changes. That second failure is not explained.

**Test.** `FileStorageTest.aFastLogGivesEachBackupOneFreshSnapshot` has the rule. Only real processes show the failure, since the simulator's members share no log file.
