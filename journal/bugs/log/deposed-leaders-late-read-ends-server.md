# A deposed leader's late read ended its server

**Found by** a model, in the record check on real processes.

**How it showed.** A depot's leader was paused for 3 s. As it woke, its server ended with a `NullPointerException`.

**Cause.** A witness told it of its successor's entries, so its service stopped. Its log still led, and a follower's old acknowledgment then confirmed a waiting read, which ran on the stopped service.

**Fix.** Whatever awaits a confirmation is dropped when the service stops leading, as is whatever awaits a commit. That covers listings, leases, and the homes' and the roster's reads too.

**Test.** `LateConfirmationTest`, and `faults/log/deposed-leaders-late-read-ends-server`.

**Cost.** One small object for each read.
