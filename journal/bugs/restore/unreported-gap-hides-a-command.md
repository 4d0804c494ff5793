# A command left no trace, so a restore did not lock its device

**Found by** the simulator, with seed 194 at `1e87cd6a`.

**How it showed.** After a restore, a host reported no lost commands, and a device that it had commanded since the backup was operated again.

**Cause.** Its disk was read-only, so it sent the command without its line, and only then told the roster of the gap. The roster was out of reach, and a power cut followed. The mended disk looked whole.

**Fix.** Such a command waits until the roster has committed the gap, or the disk has caught up (`Interlock`).

**Test.** `RestoredCommandsTest.aCommandThatNeitherItsDiskNorTheRosterKnowsOfWaitsForOneOfThem`.

**Cost.** A host whose disk fails while the roster is out of reach sends no local command until one of them is back.
