# A suspended host woke in the past

**Found by** a model tester of the lease, with the fault script of this name. 0.5.0 has it too.

**How it showed.** After 15 s of suspension `turn.now()` was 14 s behind. A command expired unsent, and a timer fired early.

**Cause.** `DepotClock` keeps each member's time against the monotonic clock, which had stood still. Two stale answers outvoted the leader's fresh one and the host's own clock.

**Fix.** When the host's wall clock or a member's leaps ahead of the monotonic one by over a second, older answers are dropped. The host runs nothing until a majority or a witness has answered.

**Test.** `WrongClockTest.aSuspendedHostThatReachesItsLeaderFirstDoesNotWakeInThePast` and `aHostThatIsSuspendedWithItsServersDoesNotWakeInThePast`. The simulator can now suspend a process.

**Cost.** A host whose clock is set forward stands still for a round trip, or until a clock on another machine bears it out.

**Failed try.** Asking only at the next beat made a timer late in `aHostsClockIsWrong`, so the host asks at once.
