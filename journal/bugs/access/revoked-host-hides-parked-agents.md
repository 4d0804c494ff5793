# Revoking a host hid the agents that stayed on it

**Found by** a model, as tester of operations.

**How it showed.** Their mail waited, the alert went away, and `status` exited with 0.

**Cause.** A depot looked only at the hosts in its map.

**Fix.** Agents on a revoked host raise an alert until they are moved. They are not moved for the operator, since they asked to stay.

**Test.** `OldMapTest.agentsThatStayOnARevokedHostRaiseAnAlertUntilTheyAreMoved`.

**Cost.** None.
