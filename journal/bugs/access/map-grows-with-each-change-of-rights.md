# The map grew with each change of rights (K55)

**Found by.** A model tester of 0.7.0, by reading. It was a known issue.

**How it showed.** A hundred changes left a hundred entries in the map for good, at about 400 bytes of each server's budget.

**Cause.** The list's length told each log whether a map lacked a change, and its entries told a restore whether two maps were of one history.

**Fix.** From level 9, all the changes of one leader of the roster share one entry, which counts them (`PolicyRuns`). No history forks under one leader, so both questions still have exact answers. One count for all changes would let a roster that had gone back pass for the backup's successor.

A command of 0.7.0 is sent the list with each change spelt out, and so is an era that is restored at level 8.

**Test.** `LongListsTest.aRightThatIsGivenAndTakenAgainAndAgainDoesNotGrowTheMap`, which was an expected failure. `OldBackupRightsTest` has the two cases of 0.7.0, which fail without the spelling out.

**Cost.** An entry stays for each leader that has changed a right, as for each revocation and each removed grant to create. A client of 0.7.0 fetches the whole map after a change of rights.
