# `retryAfter(null)` ended host after host

**Found by.** A model, as tester of clients and connectors.

**How it showed.** A connector of one's own passed on a missing wait.

**Cause.** The null was first used on the host's own thread.

**Fix.** Null means no wait.

**Test.** `AttemptExceptionTest`.

**Cost.** None.
