# A server's restart was not audited

**Found by.** A model tester of 0.7.0.

**How it showed.** The server ended and did not come back in time, and the trail had no entry.

**Cause.** The entry was written last.

**Fix.** It is written first. `trust-disk`, `failover` and `rejoin` [were fixed later](interrupted-order-is-not-audited.md).

**Test.** `faults/access/restart-of-a-server-is-not-audited`.

**Cost.** An entry may name a restart that then did not happen.
