# Events with a time passed for copies of other values

**Found by** a model tester of the fixes, with the fault script of this name.

**How it showed.** After 100 reports of a point without a time, its next 50 new values with a time were all gaps. Nothing had failed.

**Cause.** The fix of [backlog-doubles-twofold-changes](backlog-doubles-twofold-changes.md) counted a point's dropped changes, and took any report with a time for the copy of one. Each such report renewed the count's five minutes.

**Fix.** `OwedCopies` counts by value and flaws, so only an equal report is in doubt. A count ends five minutes after it last grew. Beyond 16,384 values of a station, it counts by point, so that no copy is new for lack of room.

**Test.** The script, and three tests in `EchoesTest`, from `aNewValueIsNoCopyOfADroppedChange` on.

**Cost.** Up to 16,384 counts for each station, and one for each point. When a station begins to stamp its reports, values equal to the dropped ones are still gaps for up to five minutes, as are any values of a point that is counted as a whole. Copies that keep coming for longer than that [act again](../../../docs/known-issues.md), even if none is five minutes after the one before.
