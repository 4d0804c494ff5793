# A broadcast counted discarded mail as reached

**Found by.** A model tester of 0.5.0.

**How it showed.** After `recall --discard` of a courier, the CLI said 10 of 10, and nine had it. The new test also showed a plain recall leaving 0 sent and 2 returned.

**Cause.** A courier hears only of mail that comes back. And a recall of all its mail took its reports too.

**Fix.** From level 7 a courier's mail comes back even when it is discarded. The courier sends a recalled report again.

**Test.** `BroadcastTest.recalledMailIsNotCountedAsReached`.

**Cost.** An old rule.
