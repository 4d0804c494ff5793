# A restart in a long backlog doubles changes

**Found by** a model tester of the fixes, with the fault script of this name.

**How it showed.** A host restarted between 1,100 reports without a time and their copies, and 76 acted again. At a spare, all of 600 did.

**Cause.** `Repeats` keeps 1,024 such reports and `RecentChanges` 512. Neither notes that it has dropped one.

**Fix.** None has been tried, so it is open. While they are full, a copy whose time is before its connection began could be withheld.

**Test.** The script, which is in `faults/known.txt`.
