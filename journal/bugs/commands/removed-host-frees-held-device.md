# Removing a held host freed its device

**Found by** a model tester of 0.7.0, with the fault script of this name.

**How it showed.** A held host was removed, and its tie assigned to another. The tie acted while the hold showed as in force.

**Cause.** A removal unassigned the devices, so the guard found no former host.

**Fix.** While a hold names a removed host, a device with no host is assigned only if it is held by name. A host of a held region is not removed until its devices are. A revocation cannot be refused, so it copies the region's hold onto the host.

**Test.** The script, `DeviceHistoryTest` and `RegisterSeedsTest`.

**Cost.** Such a hold also stops the first assignment of an unrelated device.

**What is left.** A revocation does not copy a region's hold that the roster has yet to hear of.
