# One follower's hung disk held a single backup for ever

**Found by** a model, reading how [a single backup cuts first](../../backup-cuts.md#smaller-decisions).

**How it showed.** A follower's disk hung while it wrote a snapshot. Its group worked on, but the backup neither ended nor failed.

**Cause.** A member cannot keep its snapshot while it writes the next, so the backup asked it again and again. Each answer counted as progress.

**Fix.** After 10 s the backup chooses again, and a follower that has failed it lately comes after the others (`backup/Source`).

**Test.** `BackupTest.aFollowerWhoseDiskHangsDuringASnapshotIsPassedOver`.
