# A host was called safe before its depot knew of the drain

**Found by** a model, as tester of leads from reading the code.

**How it showed.** After "Safe to switch off", an agent hopped to that host and ran.

**Cause.** The drain was read from the caller's map, and the count of agents from a depot that had not heard of it.

**Fix.** The depot's leader reports a host as draining once it knows, and once all that it decided before has been applied. Only then does the host count as empty. That alone left a gap, since a home, or another depot with an old map, can still send an agent there. Such a newcomer is not loaded, and is sent on.

**Test.** `OldMapTest.aDepotCallsAHostDrainingOnlyOnceItKnows`, `nothingRunsOnADrainedHostThoughAnotherDepotOrAHomeSendsAgentsThere` and `ClusterStatusTest.aHostIsSafeToSwitchOffOnlyOnceItsDepotKnowsOfTheDrain`.

**Cost.** `drain` waits while the depot is cut off from the roster.
