# One stalled gateway made another's reads expire

**Found by** a model, as tester of [the fix that caused it](large-readings-end-host.md).

**How it showed.** Twenty large answers stalled near their end. A healthy gateway's answer of 300 KiB waited behind them until it expired.

**Cause.** All endpoints shared the places of those that are read on past the budget.

**Fix.** Each endpoint always has one place, and all go on once the answers are within the budget again.

**Test.** The script of this name, which failed without the fix, and `AnswerRoomTest.anotherEndpointsAnswerDoesNotWaitBehindThem`.

**Cost.** Up to 4 MiB more for each endpoint. One endpoint's answers can still wait behind its own stalled ones.

**Still open.** A tester showed both costs: `faults/memory/slow-devices-starve-their-gateways-reads`, and `faults/memory/many-gateways-end-host`. The first is new with the bound on answers, which was kept since a read that expires
does less harm than a host that ends. Giving a stalled answer's place to the next would let stalled ones fill the heap, and a cap on all endpoints' places would bring this bug back.
