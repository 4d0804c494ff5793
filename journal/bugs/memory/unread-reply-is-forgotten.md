# A reply that its sender never received was forgotten

**Found by** a model, as tester of [a fix for replies that fill memory](../../replies-that-fill-memory.md), with which it came.

**How it showed.** While memory was nearly short, an HTTP client gave up waiting for a reply, asked again 15 s later, and got `TOO_OLD`.

**Cause.** A reply counted as read once the leader had answered a waiting call, even if its caller had gone.

**Fix.** That fix is undone, since a lost reply is worse than a wait that an operator can end.

**Test.** `EdgeOfMemoryTest.aReplyStaysWhileMemoryIsShortThoughItsLeaderHasGivenItBefore`.

**Cost.** Replies can fill a small server again.
