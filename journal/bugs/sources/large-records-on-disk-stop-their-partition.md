# Large records on a bridge's disk still stopped their Kafka partition

**Found by** a model tester of the fix for [a stuck agent](stuck-agent-stops-the-bridge.md).

**How it showed.** With records of 300 kB, the partition stopped at 85 MiB on disk, and not at 1 GiB.

**Cause.** Each file's first record holds the offset back, and so also counted as being in memory. A large record has a file to itself.

**Fix.** Holding the offset (`Hold`) is apart from taking memory, which ends once the record is synced.

**Test.** `BridgeTest.anOffsetPassesNoRecord…`, and the fault script of this name.

**Cost.** None.
