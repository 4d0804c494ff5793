# Repaired damage counted again, and unrepaired damage could be forgotten

**Found by** a model, by reading. A model tester of 0.5.0 showed the first half on real processes.

**How it showed.** Two servers each found a damaged entry while running, and were repaired. At their next starts both counted as damaged, and the depot waited for `trust-disk`.
In a unit test, the damaged file was recycled before the repair, and the shortened log then passed for sound.

**Cause.** Only the damaged file said that there had been damage, and only damage found at a start was noted as repaired.

**Fix.** Damage is a mark in the group's [statement](missing-log-file-passes-for-sound.md), written when it is found and cleared when the group vouches for the disk. Statements are written for all groups at once, so the others' show whether they lost anything.
The files `repaired-GROUP` are only read now, for damage that 0.5.0 repaired. Having every group snapshot past the file was passed over, since a kill can come first.

**Test.** Two cases of `ShortenedLogTest`, which fail on 0.5.0.

**Cost.** About 54 bytes for each group of the server at each vote.
