# A second restore counted a lost command twice

**Found by** a model that read the code.

**How it showed.** In the simulator, a moved device was locked with two lost commands, where there was one. The backup had been taken while an earlier restore was open.

**Cause.** Another host's loss is copied to the device's registered host when both have reported. They report again after each restore.

**Fix.** A command that the lock already shows is not copied.
A loss is still copied to a namesake at another host, if that host is locked whole anyway. Nothing tells a namesake from a device that was rewired, and the cost is one more `unlock`.

**Test.** `RewiredDevicesTest.aSecondRestoreCountsTheOtherHostsLossOnce`.

**Cost.** None.
