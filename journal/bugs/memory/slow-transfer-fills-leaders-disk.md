# A follower on a thin line filled its leader's disk

**Found by** a model, as tester of the log.

**How it showed.** While a quiet group's snapshot crossed a thin line, the leader's folder grew at the full rate of a busy group's log.

**Cause.** The leader put off its next snapshot for the transfer's sake, and counted only that group's bytes. The log is shared, and a few small entries kept every segment.

**Fix.** While it waits, the member writes its entries again at the end of the log, in one batch, which frees their segments (`LogMove`). If they are over 16 MiB, it gives the transfer up once the log reaches its usual limit.

**Test.** `FileStorageTest.aQuietLogThatMustBeKeptMovesOutOfABusyOnesWay`.

**Cost.** During a transfer, up to 16 MiB more for each 384 MiB of log; not measured. No format changes.
