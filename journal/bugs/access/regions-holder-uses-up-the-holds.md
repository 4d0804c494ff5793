# One region's holder could use up the cluster's holds

**Found by.** A model tester of 0.7.0, by reading.

**How it showed.** A desk that may hold in one region placed 2,000 holds. No other region could then place one, or stop itself.

**Cause.** There was one limit for all.

**Fix.** From level 9, such a caller is refused once its region has as many holds as are left. So one region gets half, and two get a third each. Fifty spare places are kept for regions' stops.

**Test.** `RightsTest.aRegionsHolderLeavesRoomForOtherRegionsAndCanStillStopItsOwn`, which failed before.

**Cost.** A region's desk gets 1,000 holds at most, and fewer while others have many.
