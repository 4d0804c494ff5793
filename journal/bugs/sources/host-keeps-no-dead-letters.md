# A host kept no dead letters, and waiting records raised no alert

**Found by** a model, reading 0.5.0's manual.

**How it showed.** A connector that followed the recipe let its device forget an event for a retired agent, of which only a log line was left. Events and bridges' records could wait for days while `hopmail status` was healthy.

**Cause.** Both lay outside the cluster, where nothing looked.

**Fix.** The host syncs a dead letter before it gives the receipt, and leaves the event unsettled if it cannot. A leader that sees one source's records for an agent refused for 30 s raises `source-waits`, whoever sends them.

**Test.** `DeviceEventsTest`, `DeadEventsTest` and `SourceTest.recordsThatWaitForLong…`

**Cost.** A sync for each dead letter, for which that connector's later receipts wait. The alert is a new part of a member's status at level 7.
