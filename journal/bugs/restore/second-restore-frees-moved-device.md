# A second restore freed a device that the first had moved

**Found by** a model tester.

**How it showed.** A breaker was at one host in the first cut, and at another in the second. A waiting order acted after the first cut was restored, and again after the second was.

**Cause.** A restore changes the register too, and marked no host for that.

**Fix.** If the present era has not come from the cut that is restored, every host that has a device in that cut is marked. Later restores keep those marks.

**Test.** `RewiredDevicesTest.itIsLockedAtAHostThatAnEarlierRestoreTookItFrom`, and the fault script of this name.

**Cost.** Restoring a cut that an earlier restore or salvage had left behind locks those hosts whole.
