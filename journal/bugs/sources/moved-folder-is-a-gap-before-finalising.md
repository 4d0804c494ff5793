# A moved folder was a gap before anything could wait in it

**Found by** a model, as tester of the fix for [an older copy of the folder](old-state-folder-hides-lost-messages.md). No release had it.

**How it showed.** Before the upgrade was finalised, an MQTT bridge was moved with a copy of `FILE.state`. It reported a `gap`, though messages wait there only after finalising.

**Cause.** The check for a copy did not look at the cluster's level.

**Fix.** Below level 7, a copy with no waiting files is no gap. One with files still is, since they have outlasted a restore and more may have joined them. A copy from before a restore reports the restore.
The server that a bridge first meets may have missed the finalising, so the bridge asks the roster before it keeps silent. It now does so for a session that its folder has never met, too.

**Test.** `SidingsTest.butNotBeforeAnything…` and the one after it, `BridgeTest.onlyTheRosterRulesOut…`, and the fault script of this name.

**Cost.** One call to the roster when a bridge starts on a new or copied folder below level 7. If that fails, the gap is reported. After finalising, every copy is still a gap.
