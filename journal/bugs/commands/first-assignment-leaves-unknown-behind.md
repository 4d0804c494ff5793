# A device's first assignment left its unknown outcome behind

**Found by** a model tester of 0.7.0, with the fault script of this name.

**How it showed.** A tie with an unknown outcome was rewired and assigned for the first time. Another agent's command acted at the new host.

**Cause.** The roster marked only the assigned host or the present reporters as former hosts, so no depot asked where the device was.

**Fix.** The roster first asks the depots for unknown outcomes at that name. It gives them to the new host's depot before it assigns, and marks their hosts. See [what follows a device](../../device-history.md).

**Test.** The script, `DeviceHistoryTest.anUnknownOutcomeFollowsAFirstAssignmentAtOnce` and `RegisterSeedsTest`.

**Cost.** Two frames of level 9. A first assignment asks every depot, and is refused after 8 s if one is silent, unless the device is held by name.
