# A leader that was put back with its memory forked its log

**Found by** a model, by reading. It was shown in a unit test only, since it takes a snapshot of a running machine.

**How it showed.** The resumed leader wrote entries under indexes and a term that its lost future had used. Followers that had the old ones acknowledged the new ones, or elected it for its longer log.
Members then applied different entries, and an acknowledged one was lost.

**Cause.** Raft takes entries of one index and term for equal.

**Fix.** Each member keeps a digest of its log through each entry (`log/Digests`). Appends, snapshots and landmarks carry it, and each answer to a leader or candidate shows the sender's last one.

- A member that finds that it has forgotten its own entries counts as restarted, and votes as if it lacked that term.
- A candidate counts no vote from the other side of a fork. If neither side has a quorum, both may have committed, and the group waits for a restore.
- A follower gives up a fork for a later leader's entries, unless it knows that the fork committed.

**Test.** `ResumedLeaderTest`.

**Cost.** Level 7. One more CRC-32C of each entry on each member, and at a start. Eight bytes of heap for each entry since the last snapshot but one, and about 10 to 20 bytes in each append, answer and landmark.

**Failed try.** A former leader compared its uncommitted entries with the next leader's. That missed a leader that outgrew its lost future, or restarted first.

**What is left.** A fork that a snapshot has covered cannot be compared. Only one that committed gets that far, which takes [a laggard](../../undetectable-rollbacks.md). Otherwise a salvage [refuses until a side is chosen](../restore/salvage-misses-fork-within-a-term.md).
