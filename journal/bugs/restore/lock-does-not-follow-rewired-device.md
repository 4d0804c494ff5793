# A lock did not follow a rewired device

**Found by.** A model, reading the assumptions of 0.5.0. A model tester showed it on real processes.

**How it showed.** `devices assign --move` took a locked breaker to another host, where it acted again.

**Cause.** A lock belongs to a host, and the register did not look at locks.

**Fix.** A device cannot be moved or unassigned while it is locked or its host is unheard.

**Test.** `UnprovedHostsTest.aDeviceIsNotRewiredFromUnderItsLock`, and `faults/restore/lock-does-not-follow-rewired-device`.

**Cost.** The operator must unlock before repeating a later assignment.
