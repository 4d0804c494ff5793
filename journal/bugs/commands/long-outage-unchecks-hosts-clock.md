# A long outage unchecked a host's clock

**Found by** a model tester of 0.5.0, with the fault script of this name.

**How it showed.** A fast host was cut off for over ten minutes, and reached its leader first. A timer fired and a command expired, both 40 minutes early.

**Cause.** The host forgot the members' times and its correction, but still counted its clock as checked.

**Fix and cost** are those of [the fast host that restarted](fast-host-starts-with-only-its-leader.md).

**Test.** The second case of `WrongClockTest.aFastHostThatReachesOnlyItsLeaderWaits`.
