# Clocks that jumped ahead expired commands

**Found by** reading.

**How it showed.** When most of a depot's clocks, or a host's and one member's, jumped past a deadline, the command expired at once. That was so even if they came back in time.

**Cause.** One time judged both sending and expiring, and for sending it [must be the later](../../steady-clock.md#clocks-that-jump-ahead).

**Fix.** A command whose deadline was counted from its turn is neither sent nor ended while both its age and some wall clock leave it over 2 s. It has a `failing-effect` alert, and is sent if the clocks come back.

**Test.** `SteadyClockTest.aCommandWaitsWhileSomeClocksAreAheadOfItsDeadline`.

**Cost.** While slow clocks are mended one by one, a command may keep its device's queue for all the time that its turn gave it.

**What is left.** A jump of every clock, which looks like a suspension of every machine. And a deadline from outside: under slow clocks its allowance may seem to be hours, for which it would block its device.
