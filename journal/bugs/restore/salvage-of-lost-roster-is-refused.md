# The salvage of a lost roster was refused over an approval

**Found by** a model tester of 0.7.0.

**How it showed.** The refusal said that the data was from before finalising, which was false.

**Cause.** The level was judged when only the empty roster had been replayed.

**Fix.** No restore is below level 8 now, so the check has gone.

**Test.** The script.

**Cost.** None.
