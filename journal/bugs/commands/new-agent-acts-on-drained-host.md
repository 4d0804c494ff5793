# New agents ran on a host that was safe to switch off

**Found by** a model, as tester of late copies and old maps.

**How it showed.** Agents that were created on a drained host ran there and commanded its devices, with no fault.

**Cause.** A depot loaded every newcomer, and only then moved it off the draining host.

**Fix.** An agent that has yet to run on a draining host is not loaded there, and is sent on.

**Test.** `OldMapTest.nothingRunsOnADrainedHostThoughAnotherDepotOrAHomeSendsAgentsThere`.

**Cost.** Such an agent waits while no other host can take it.
