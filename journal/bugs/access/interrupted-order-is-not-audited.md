# A failover, a rejoin or a trusted disk could miss the audit trail

**Found by.** A model tester of 0.7.0, by reading.

**How it showed.** The command was killed, or stopped waiting, after its order had been obeyed. The trail never had it.

**Cause.** The command wrote the entry last, since the roster may not serve until then.

**Fix.** From level 9 it first gives the entry to the servers that get the order. They keep it until the roster has it, and the roster takes it once.

**Test.** `TwoSitesTest.aFailoverWhoseCommandIsKilledIsInTheAuditTrailOnce` and `faults/access/trusted-disk-is-not-audited` failed before. `faults/access/interrupted-order-is-not-audited` has real failovers and rejoins.

**Cost.** One more call. An entry may name an order that then failed. Servers keep it in memory, so it is still lost if the command ends and all of them restart before the roster serves.
