# A region's desk released a hold that reached beyond its region

**Found by** reading the rules of rights.

**How it showed.** An administrator held `tie` in one region, which stops a shared device of that name everywhere. That region's desk released it, though it could not have placed it.

**Cause.** A release needed the right only where the hold's scope said.

**Fix.** Releasing another's hold needs the right wherever it stops commands. Letting only its placer release a hold would have locked out the next shift.

**Test.** `RightsTest.norOneThatStopsASharedDeviceElsewhereButAColleaguesOwn`, which failed before.

**Cost.** A hold on a device from before level 9 reaches everywhere, so a colleague at a limited desk cannot release it.
