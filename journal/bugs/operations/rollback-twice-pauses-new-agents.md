# New agents ran before their jar had come

**Found by** a model, as tester of late copies and old maps.

**How it showed.** After a deploy, a rollback and its undoing, a new agent of the new type was paused.

**Cause.** The rollback released the first request for the jar, and the host took that for the last request, which named the same version.

**Fix.** The host numbers its requests, and heeds only the last.

**Test.** `DepotLinksTest`.

**Cost.** None.
