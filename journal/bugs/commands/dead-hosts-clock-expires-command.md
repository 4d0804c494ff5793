# A dead host's clock expired its first commands

**Found by.** A model, as tester of the clients and connectors.

**How it showed.** Every clock was ahead, a host died, and the clocks were mended. When the host came back, its first commands and reads were `EXPIRED` at once.

**Cause.** The leader kept what the earlier process had said of the time. The new one takes turns up to 400 ms before a beat says that it has checked its clock.

**Fix.** A beat whose check is pending makes the member forget that host's clock. Until the next, a command expires by its age, and by its host's own check.

**Test.** `WrongClockTest.whatADeadHostSaidOfTheTimeExpiresNothingWhenItIsBack`.

**Cost.** None measured.
