# A group that had lost commits went on acknowledging

**Found by** a model, as tester of restore and upgrade.

**How it showed.** After most of a home's disks were lost, new agents were acknowledged and never existed, and no later backup could be restored. After images of every disk, a depot
saved mail that its hosts would not run.

**Cause.** Empty disks were a quorum, and a witness's word only raised an alert, and only until the witness restarted.

**Fix.** [Bad disks are no quorum, and one witness halts a group](../../witnesses.md).

**Test.** `BadDisksTest`, `WitnessTest`, `LostCreationTest` and `RollbackSimulationTest`; the scripts `home-that-went-back-loses-new-agents`, `home-that-lost-a-creation-spoils-backups` and `went-back-depot-stops-its-hosts`.

**Cost.** After a power cut, creations wait until every depot has answered.
