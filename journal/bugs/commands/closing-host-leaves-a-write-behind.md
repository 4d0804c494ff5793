# A host that closed could leave its note of revoked servers unwritten

**Found by** `KitTest`, which failed once on crowded cores.

**How it showed.** The test's folder could not be deleted, since a write landed after the host's network had closed.

**Cause.** A host notes revoked servers on another thread, and nothing waited for it.

**Fix.** Closing waits up to 2 s for that write.

**Test.** `KitTest.onlyAKitFromANewerMapBringsARevokedServerBackEvenForARunningHost` now reads the file after closing. That check was not run without the fix.

**Cost.** A host whose disk hangs in that write stops 2 s later.
