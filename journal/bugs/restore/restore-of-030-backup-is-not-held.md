# A restored backup of 0.3.0 was not held

**Found by** a model, as tester of the operator's tools.

**How it showed.** The backup of the upgrade's own steps was put back. The cluster served at once, and a timer's command acted twice under two ids.

**Cause.** A copy was known by a note that did not match its anchor. 0.3.0 writes neither, so its backup looked like a folder that is being upgraded. The manual's step only deleted evidence.

**Fix.** The step now adds some: a file named `copied`. A server also notes beside its data folder that it has run there, so on the same machine an earlier release's folder is known for a copy without that file. On a new machine only the file tells a restore from an upgrade. Files' times would not do, since plain `cp` renews them all.

**Test.** `EarlierReleasesBackupTest`.

**Cost.** One file beside the data folder. At first it also [held a second upgrade](second-upgrade-is-held.md).

**Since 0.5.0** [a restore makes a new cluster](../../restore.md), which replaces this fix. The case is checked by its script.
