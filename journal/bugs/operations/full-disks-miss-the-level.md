# After finalising on full disks, 0.5.0 was let in and set every snapshot aside

**Found by** a model, as tester.

**How it showed.** The disks had no room during `upgrade finalize`, so each folder went on naming level 6. Release 0.5.0 was later started there by mistake, and took the snapshots for damaged. A salvage then found nothing.

**Cause.** The file `level` was replaced by a new one, which needs room, and a failure was only logged.

**Fix.** The file is overwritten in place, which needs none. If that fails too, the supervisor tries again at each beat.

**Test.** `LevelsTest.aLevelThatTheDiskRefusesIsOfferedUntilItIsSaved`, `LevelFileTest`, and the fault script of this name.

**Cost.** None is known. A server that ends while its disk refuses even that write notes the level at its next start.
