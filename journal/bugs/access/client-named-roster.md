# A client could pass for the roster in the audit trail

**Found by** a model tester of 0.5.0, by reading.

**How it showed.** `hopmail credentials issue roster` was not refused, and the roster records its own actions under that name.

**Cause.** Only the names of hosts, servers and other clients counted as taken.

**Fix.** That name is taken too. A certificate that exists already, or that a company's own tools issue, is not checked.

**Test.** `InitCommandTest`.

**Cost.** None.
