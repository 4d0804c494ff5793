# A server that was cut off called a newer host safe

**Found by** a model, as tester of the operator's tools.

**How it showed.** `drain` said "Safe to switch off" while an agent worked a device on that host, and `hosts remove` passed.

**Cause.** It took the map of any server, as in [old-map-calls-busy-host-safe](old-map-calls-busy-host-safe.md).

**Fix.** That fix ended this too. The script passed with no further change.

**Test.** `ClusterStatusTest.aHostThatTheMapLacksIsNotSafe`.

**Cost.** None of its own.
