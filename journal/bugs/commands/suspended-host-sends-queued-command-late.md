# A suspended host sent a queued command late

**Found by** a model tester of 0.5.0, with `faults/commands/suspended-host-sends-queued-command-late`.

**How it showed.** A command waited for a busy Modbus line while its machine was suspended for 12 s. The host then wrote it, 10 s after its deadline and for an agent that it had lost.

**Cause.** The host noticed a pause only by its monotonic clock, which stands still during a suspension.

**Fix.** [The lease](delayed-order-acts-on-fenced-host.md) ends when either the monotonic or the wall clock says so.

**Test.** `LeaseTest.timeThatOnlyTheWallClockShowsEndsTheLeaseAndCostsOnlyThatAttempt`.

**Cost.** A wall clock that is set ahead by seconds puts the waiting attempts off once.
