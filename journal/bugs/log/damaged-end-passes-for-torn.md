# Damage at the end of a log passed for a torn write

**Found by** a model, by reading. A model tester of 0.5.0 then showed it on real processes.

**How it showed.** A byte of the last batch was flipped. `trust-disk` took that disk, and an acknowledged message was lost.

**Cause.** An unsound last batch was cut without a trace.

**Fix.** A header or first record with the file's salt shows that a batch was begun there. So does the lack of a stop, which each write puts in the block after it. Every group then gets a mark, which lasts until it is verified. `trust-disk` refuses a marked disk without `--accept-loss`, unless restart evidence shows that nothing promised is missing.
Elections count it as sound, since a power cut must need no operator and a cold quorum allows for a minority of old disks.

**Test.** `ShortenedLogTest.anUnreadableLastWriteIsNoDamageButLeavesAMark`, `aLastWriteOfWhichNothingIsLeftLeavesAMarkToo` and `EmptiedDisksTest`.

**Cost.** No sync, but each one writes 4 KiB more. Its effect on speed was not measured. After a power cut that really tore a write, `trust-disk` needs `--accept-loss` though nothing is lost.

**What is left.** A disk that puts back a block's earlier bytes has the bits of one that never got the write. That is [an old image](../../undetectable-rollbacks.md).
