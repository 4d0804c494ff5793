# A server that was cut off denied a new grant

**Found by.** A model tester of 0.7.0.

**How it showed.** It answered 403, so the client tried no other server.

**Cause.** Gateways and supervisors denied by their own map.

**Fix.** Both ask the roster before they deny. If it does not answer, a gateway gives 503 `rights-unknown`, and a supervisor stays silent.

**Test.** `faults/access/cut-off-server-denies-a-new-grant`, and `TrueRefusalsTest`.

**Cost.** A call to the roster for each denial, which a gateway's callers share. While the roster is stalled, such a denial is a 503 or a timeout.
