# A device that was assigned again passed its unknown outcome

**Found by** a model tester of 0.7.0, with the fault script of this name.

**How it showed.** A tie was unassigned, and later given to another host. A command within a second of that acted, though the tie's outcome was unknown.

**Cause.** Such an assignment changed no map, so the depot found the new host only in its next round.

**Fix.** As for [a first assignment](first-assignment-leaves-unknown-behind.md).

**Test.** The script, and `DeviceHistoryTest.soItDoesAfterATimeWithNoHostAndInAnotherSpelling`.

**Cost.** None beyond that one's.
