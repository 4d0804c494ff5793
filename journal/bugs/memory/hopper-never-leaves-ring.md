# An agent that hopped never left its ring

**Found by.** A model, as tester of the fixes to flow control. It came with [the fix for rings](ring-of-three-jams.md).

**How it showed.** A member that took a turn each second and changed district every 30 s left 224 of 512 acknowledged orders unhandled, with no alert.

**Cause.** A ring's 40 s were counted only by the leader, afresh at each landing.

**Fix.** The ring carries the time at which it was given. A wrong clock can only end it early, and a ring that still jams is found again.

**Test.** `RingsTest.aMemberThatNeverRestsAndChangesDistrictStillLeavesItsRing`.

**Cost.** A field in a record of format 4.
