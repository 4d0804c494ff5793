# A delayed order started on a host that was called safe

**Found by** a model tester of 0.5.0, with `faults/commands/delayed-order-starts-on-safe-host`.

**How it showed.** A draining host's line got a delay of 2.6 s. `drain` called it safe, and a second later it closed a breaker.

**Cause, fix and cost** are those of [the delayed order on a fenced host](delayed-order-acts-on-fenced-host.md). The agent now stays, and so keeps the drain waiting, until the lease is over.

**Test.** `LeaseTest.anOrderThatArrivesAfterTheFenceStartsNothing`.
