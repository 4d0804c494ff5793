# A leader that was put back with its memory forked its log

**Found by** a model, by reading. It was shown in a unit test only, since it takes a snapshot of a running machine.

**How it showed.** The resumed leader wrote an entry under an index and term that its lost future had used. As the next leader's follower it kept that entry, and applied it in place of an acknowledged one.
If a follower answered it first, it stopped on a broken invariant.

**Cause.** Raft takes entries of one index and term for equal.

**Fix.** A former leader has the entries that it never saw commit sent again, and compares their bytes (`log/OwnTail`). A leader whose follower has more than it ever wrote counts as restarted.

**Test.** `ResumedLeaderTest`, whose two cases fail on 0.5.0.

**Cost.** No format. A former leader with uncommitted entries follows up to two round trips later.

**What is left.** The fork stays unseen if the machine is back before its followers have elected anyone, about 0.7 s, and has by then written as many entries as it lost. It also does if its process restarts before it has heard the next leader.
Closing those takes a stored digest of the log at each entry.
