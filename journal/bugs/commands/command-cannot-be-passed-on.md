# A connector could no longer serialise its command

**Found by.** A test of the bench, which failed.

**How it showed.** The bench's breaker connector threw as it encoded a `Connector.Command`. A user's connector that passed one on as JSON would have sent two more fields, and not read them back.

**Cause.** The fixes for [clocks](fast-host-expires-every-command.md) and [queued commands](fenced-host-sends-queued-command.md) gave the record a clock and a supplier.

**Fix.** JSON leaves both out. The bench sends only the fields that its breaker needs.

**Test.** `BreakerTest` and `CommandTest`.

**Cost.** None.
