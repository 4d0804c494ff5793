# `init --like` crashed on a removed host's devices

**Found by.** A model tester of 0.5.0.

**How it showed.** It ended with a bare `NullPointerException`.

**Cause.** It looked up each machine that lists `devices` among the old cluster's hosts.

**Fix.** It ignores `devices`, since the register comes from the backup.

**Test.** `DrillTest.aMoveKeepsTheConnectorsAndIgnoresTheDevicesOfAMachineThatHasNoHost`, and `faults/restore/init-like-crashes-after-host-removed`.

**Cost.** None.
