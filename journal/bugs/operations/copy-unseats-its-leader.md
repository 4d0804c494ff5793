# A copy's own queue unseated its leader

**Found by.** A model, as tester of 0.7.0.

**How it showed.** An emptied server was sent 115 MB of a 70 MB depot in 80 s, and still had no copy. The lead had moved five times.

**Cause.** A queue on a line was excused only if the server's logs had grown. A copy fills the line and grows no log.

**Fix.** Both ends count the bytes that go to a member which has not caught up since it started or was reached. While those flow, `Surge` excuses the queue.

**Test.** `faults/operations/copy-unseats-its-leader`.

**Cost.** A line that really turns slow during a copy is noticed only afterwards. A backup's reads are not counted.
