# A new host escaped a cut-off region's hold

**Found by** a model tester of 0.7.0, with the fault script of this name.

**How it showed.** A crew held a region on the small side of a cut. On the other side a host of that region joined another depot, and sent a command.

**Cause.** The hold was called in force by a map that the other side could change.

**Fix.** A new host joins a depot outside its region's only if one of those answers. A hold on the region is in force only once all of them have it, so one answer is enough.

**Test.** The script, and `DeviceHistoryTest.aHostJoinsAnotherRegionsDepotOnlyWhileOneOfItsOwnAnswers`.

**Cost.** A round trip for each `hosts add`.

**What is left.** A cut that begins between that answer and the new map's arrival leaves the region's depots with the old map. A hold placed there later misses the new host.
