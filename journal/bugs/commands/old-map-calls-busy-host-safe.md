# A busy host was called safe by an old map

**Found by** a model, as tester of late copies and old maps.

**How it showed.** Asked by way of a spare that was cut off, `drain` called a busy host safe, and `hosts remove` passed.

**Cause.** The spare's map lacked the host, so it was left out, and all of no hosts were empty.

**Fix.** A drain's progress goes by the roster's map, and a host that the map lacks is not empty. `status`, `audit` and a filter by host ask the roster too.

**Test.** `ClusterStatusTest.aHostThatTheMapLacksIsNotSafe`.

**Cost.** A drain's progress needs the roster. `status` makes one more small call.
