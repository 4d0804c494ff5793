# A snapshot hid a fork within one term

**Found by** a model, by reading. It was shown in tests only, since it takes a snapshot of a running machine.

**How it showed.** A [resumed leader](../log/resumed-leader-forks-its-log.md) and a laggard went on until a snapshot covered the place where the lost side ended.
No witness halted them then, and a salvage kept their side in silence. Their snapshot also replaced the log of the member that had the lost commits.

**Cause.** Only a digest tells such logs apart, and digests were dropped with their entries.

**Fix.** A snapshot keeps a trail of digests that thins with age (`log/DigestTrail`). Each digest repeats ten bits of those at the last multiples of 32, 1,024, 32,768 and 1,048,576.
So a landmark is no larger, and the trail needs only the latest 8,192 values of each stride. A member also checks a snapshot's history and trail against its own last commit, before it takes it.

**Passed over.** A new term after each gap in a leader's time or links. A guest need not see any gap, least of all if every member is resumed. And each lost follower would cost an election.

**Tests.** Two in `LostFutureTest`, which were expected failures, `DigestTrailTest`, and two on snapshots in `ResumedLeaderTest`.

**Cost.** Level 7. Up to 88 KiB in each snapshot and in each member's heap. A digest's own hash has 24 bits, so about one fork in 16 million passes for none. One in a thousand does if a single repeated field must show it.

**What is left.** The lost side must be a 256th as long as what the other has written since that side's end, unless that is under 8,192 entries. [No bounded record shows every fork](../../undetectable-rollbacks.md#a-short-fork-long-ago).
