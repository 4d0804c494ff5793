# A device with no registered host was assigned past an attempt

**Found by.** A model, as tester of 0.8.0.

**How it showed.** A command had no answer yet. Its host was revoked, or had only reported the device. The device was then assigned to a spare, where another agent operated it.

**Cause.** The roster looked for attempts only at the device's registered host, and there was none.

**Fix.** For such a device, an attempt at any other host than the new one refuses the order. Unknown outcomes already followed that rule.

**Test.** `DeviceHistoryTest.soItDoesAtAFirstAssignmentUnlessThatIsToItsOwnHost`, which failed before, and the script of this name.

**Cost.** A first assignment is refused while a namesake at another host has an attempt under way.
