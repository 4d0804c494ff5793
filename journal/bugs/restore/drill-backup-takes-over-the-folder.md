# A drill's backup blocked the live cluster's folder

**Found by** a model that tested the fixes.

**How it showed.** A drill was backed up into the folder that it had been restored from. Its cut was then the newest, so the live cluster's backups and its default restore were refused.

**Cause.** A folder told clusters apart by their authority, which a drill shares.

**Fix.** A drill's manifests add `(drill)` to the cluster's name, and a folder takes one name only. A new field would not have been written before finalising.

**Test.** `LastingBackupTest.aClusterSharesNoFolderWithItsDrill`, and the script.

**Cost.** None.
