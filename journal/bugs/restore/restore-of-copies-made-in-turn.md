# Copies of different moments restored as healthy, and lost agents

**Found by** a model, as tester of the operator's tools.

**How it showed.** Servers were copied one at a time and all restored. `status` was healthy, an agent was in no depot, and another vanished with acknowledged mail when it next hopped.

**Cause.** To the log a restore looked like a power cut. Each group went back to its own moment, and a depot used parcel numbers again that their target had as landed.

**Fix.** A folder can tell that it is a copy (`CopyMarks`), votes say so, and a leader whose voters are mostly copies holds its group: the roll records the hold, and the service does not lead. `hopmail restored` compares every pair of groups' parcel numbers and the map's version (`Evenness`), and refuses copies that disagree. Otherwise it picks a stamp from the clock, and terms, attachments, lanes' epochs and the versions of maps and bundles go on from there. Raising the counters is what brings hosts, clients and spares round, with no change to them.

Copies between which only mail has passed [were caught later](../log/uneven-copies-lose-mail.md). Nothing mends copies that are refused: the way out is a backup of one moment. See also [what cannot be detected](../../undetectable-rollbacks.md).

**Test.** `RestoreTest`, `FileStorageTest.aCopyIsMarkedUntilItsGroupVouchesForItAndTheFolderItselfNeverIs`, and `ProcessesTest.aBackupIsRestoredAsTheManualSays`. Every other old disk of the simulator is a marked copy, and a hold fails a seed for want of progress.

**Cost.** A restore needs a command, and so does copying most of a group's folders at once. Afterwards terms and attachments take 8 bytes on the wire; not measured. Each start makes three more syncs.

**Since 0.5.0** [a restore makes a new cluster](../../restore.md), which replaces this fix. The case is checked by `SalvageTest`.
