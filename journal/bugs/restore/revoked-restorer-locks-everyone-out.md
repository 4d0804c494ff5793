# A restore by a revoked admin locked everyone out

**Found by** a model that tested the fixes for restores.

**How it showed.** The first admin was revoked before the backup, and then restored it onto emptied servers. Nobody could admit a client or restore again. No release had this.

**Cause.** Such a restore holds every client but its own admin, whom the backup had revoked.

**Fix.** It is refused before anything changes.

**Test.** `RestoreTest.anAdminWhomTheBackupRevokesIsRefused`, and the script.

**Cost.** None.
