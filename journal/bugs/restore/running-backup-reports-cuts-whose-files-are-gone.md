# A running backup reported cuts whose files were gone

**Found by** a model tester of 0.5.0.

**How it showed.** Its files were moved to an archive while `backup --every` ran. It went on reporting cuts, `status` stayed healthy, and `backup verify` found their files missing.

**Cause.** The job writes through open descriptors, and each manifest named the same files again.

**Fix.** Before each manifest, the job checks that every name still leads to the file that it opened, and that the length is right. Otherwise it copies that group afresh. Files are opened for appending, so a shortened one does not regain its length.

**Tests.** `LastingBackupTest.aJobCopiesAfreshWhatIsDeletedOrReplacedInItsFolder`, `BackupFolderTest`, and the fault script of this name.

**Cost.** Four `stat` calls for each group in each cut. Bytes that are overwritten in place still show only in `backup verify`.
