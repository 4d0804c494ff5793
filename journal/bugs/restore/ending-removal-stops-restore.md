# The end of a server's removal stopped a restore

**Found by** the simulator, on seed 24 of its sources.

**How it showed.** The restore was refused, since someone had been revoked after it began.

**Cause.** A removal that was under way ended meanwhile. The last check took that for news, though the plan revoked that server already.

**Fix.** Only a revocation that the plan lacks stops it.

**Test.** `StrayServersTest.aRemovalThatEndsDuringTheRestoreDoesNotStopIt`.

**Cost.** None.
