# Damage at the end of a log passed for a torn write

**Found by** a model, by reading. A model tester of 0.5.0 then showed it on real processes.

**How it showed.** A byte of the last batch was flipped. `trust-disk` took that disk, and an acknowledged message was lost.

**Cause.** An unsound last batch was cut without a trace.

**Fix.** A header or first record with the file's salt shows that a batch was begun there. Every group then gets a mark, which lasts until it is verified. `trust-disk` refuses a marked disk without `--accept-loss`, unless restart evidence shows that nothing promised is missing.
Elections count it as sound, since a power cut must need no operator and a cold quorum allows for a minority of old disks.

**Test.** `ShortenedLogTest.anUnreadableLastWriteIsNoDamageButLeavesAMark` and `EmptiedDisksTest`.

**Cost.** No sync. After a power cut that really tore a write, `trust-disk` needs `--accept-loss` though nothing is lost.

**What is left.** A last batch whose header and first record are both destroyed leaves the bits of a disk that never got it. That is [an old image](../undetectable-rollbacks.md). A second sync for each commit would only move that line by one block.
