# A send after an unawaited `close` overtook earlier mail

**Found by.** A model, as tester of the leads that others had left.

**How it showed.** Of 700 jobs that each sent and closed, 113 messages were applied after a later one.

**Cause.** `close` took the writer out of the client's map at once, so the next send made a second writer, and the two fenced each other.

**Fix.** A writer stays until its lane is closed. Later mail waits behind a close that is under way. If it comes sooner, the lane stays open, and the close completes once the mail before it has ended.

**Test.** `SenderTest.mailSentAfterAnUnawaitedCloseKeepsItsOrder`. In a quarter of the simulator's seeds, callers close without waiting.

**Cost.** None known.
