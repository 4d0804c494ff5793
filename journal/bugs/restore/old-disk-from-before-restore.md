# One old disk from before a restore lost mail that was acknowledged after it

**Found by** a model, as tester of the operator's tools.

**How it showed.** After a restore, one server started on its disk from between the backup and the restore. It was verified, led, and lacked five handled messages. `status` was healthy.

**Cause.** The hold's leader took the term after the copy's, as the lost future had. Entries of the two had equal indexes and terms, so that member kept the lost ones and never applied the restore. A snapshot of the lost future passed too, since whatever is under a snapshot counts as agreed.

**Fix.** A candidate that copies elect stands again, in a term from its clock, so no term is used twice. A follower whose snapshot contradicts its leader's log, across such a leap of terms, drops its log and snapshot as if they were damaged. Without a leap that is still a broken invariant.

**Test.** `DiskFromBeforeRestoreTest`, with logs and snapshots of several lengths, and `FileStorageTest.aShorterLogTakesThePlaceOfADiscardedOneForGood`.

**Cost.** A hold takes one more round of votes. Terms take 8 bytes after `--exact` too. Like the stamp, it needs a clock that is later than at any earlier restore.

**Since 0.5.0** [a restore makes a new cluster](../../restore.md), which replaces this fix. The case is checked by `DiskFromBeforeRestoreTest`.
