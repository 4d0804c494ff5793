# A cut had a withheld repeat, but not the turn that made it

**Found by** a model, as tester.

**How it showed.** An agent repeated its lost command while a backup was taken. Once that was restored, `unlock` was allowed while the order still waited, and the device acted again.

**Cause.** The roster's part of a cut ends last, so its locks can have commands that the depots' parts lack.

**Fix.** A restore keeps a withheld command only if the restored agent has recorded it, going by the number in its id. That also covers backups that exist. Cutting again would not, and might never end while commands are being withheld.

**Tests.** `OrdersDuringACutTest.aRepeatCountsOnlyIfItsTurnIsInTheCut`, and the fault script of this name.

**Cost.** If the agent had retired and was gone before the backup, that lock needs `--write-off`.
