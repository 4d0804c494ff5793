# A fast host that reached only its leader fired timers early

**Found by** a model tester of 0.5.0, with the fault script of this name.

**How it showed.** A host whose clock was an hour fast restarted while it reached its depot's leader and no follower. A timer fired and a command expired, both 50 minutes early.

**Cause.** Two seconds after any member had answered, the host went by its own clock for good, even if that answer was an hour off.

**Fix.** `DepotClock.settled` is computed each time. It holds while a majority bounds the clock, or a member on another machine agrees with it. Otherwise turns, timers and attempts wait, with a `clock-skew` alert.
So a working host's time always has a witness, and its leader now takes it as one. Before, a leader whose clock jumped expired such a host's commands.

**Tests.** `WrongClockTest.aFastHostThatReachesOnlyItsLeaderWaits` and `aSoundHostWorksWithOnlyItsLeaderWhoseClockThenExpiresNothing`.

**Cost.** A host that reaches a minority waits if none of those members shares its time, or if they all share its machine while others do not.
