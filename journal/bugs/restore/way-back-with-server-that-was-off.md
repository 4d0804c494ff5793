# A server that missed a restore to the earlier level never joined

**Found by** a model tester of 0.5.0.

**How it showed.** A finalised cluster was restored to the level before, and went back to the old release. A server that had been off started on the new release, and called the others too old.

**Cause.** A greeting was judged by its level before its era, and that refusal named no era. So the level of an era that was over hid the next.

**Fix.** Servers that refuse each other for their levels still hear each other's eras.

**Tests.** `NetworkTest.serversOfLevelsTooFarApartStillHearEachOthersEra`, and the fault script of this name.

**Cost.** None.
