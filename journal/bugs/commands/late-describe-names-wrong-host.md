# A host's old devices replaced its new ones

**Found by** a model, as tester of late copies and old maps.

**How it showed.** After two quick starts, the roster had the devices of the first.

**Cause.** That of [late-stopping-drains-running-host](../operations/late-stopping-drains-running-host.md).

**Fix.** The same.

**Test.** `RosterOrdersTest.aHostsLateDescriptionDoesNotReplaceItsNewerOne`.

**Cost.** One more call as a host starts.
