# A device moved from under a hold that only its depot had

**Found by** a model tester of 0.7.0, with the fault script of this name.

**How it showed.** A crew held a host on the small side of a cut. On the other side its tie was assigned away, and acted.

**Cause.** The guard looked only at the roster's book.

**Fix.** The roster asks the host's depot first, and refuses if that is silent, unless the device is held by name. See [what follows a device](../../device-history.md).

**Test.** The script, and `DeviceHistoryTest`.

**Cost.** A round trip to the depot for each move, unassignment and removal.
