# A command withheld before a backup passed for the repeat of a later one

**Found by** a model, as tester.

**How it showed.** A backup held a lock with one lost command and two withheld. After the unlock a like command acted. Once that backup was restored, `unlock` was allowed at once, and the command acted again.

**Cause.** The spare withheld command was matched with a loss that came after it.

**Fix.** A restore keeps only those withheld commands that are repeats already.

**Test.** The script, which failed first and runs on every commit.

**Cost.** After such a restore `hopmail locks` counts the other withheld commands, but no longer lists them.
