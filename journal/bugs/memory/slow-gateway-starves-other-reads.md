# One stalled gateway made another's reads expire

**Found by** a model, as tester of [the fix that caused it](large-readings-end-host.md).

**How it showed.** Twenty large answers stalled near their end. A healthy gateway's answer of 300 KiB waited behind them until it expired.

**Cause.** All endpoints shared the places of those that are read on past the budget.

**A first fix** gave each endpoint a place of its own. Then 40 endpoints ended a host (`faults/memory/many-gateways-end-host`), and a healthy device still waited behind stalled ones of its
own gateway (`faults/memory/slow-devices-starve-their-gateways-reads`).

**Fix.** No answer waits for another. Past a budget they [go to temporary files](../../byte-pool.md#answers-that-stall).

**Test.** Those two scripts, the one of this name, and `SpoolTest`.
