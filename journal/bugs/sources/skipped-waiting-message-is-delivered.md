# A skipped message was delivered after all, if it had waited on disk

**Found by** a model, as tester.

**How it showed.** An MQTT bridge was stopped while it listed waiting messages as `unknown-agent`. Once the agent existed, 112 of those were delivered.

**Cause.** Only records from the broker were checked against the list of skipped ones, and a partly settled file is sent whole by the next run.

**Fix.** Records from disk get the same check.

**Test.** `BridgeTest.aSkippedRecordThatIsStillOnDisk…`, and `skipped-waiting-message-is-delivered`.

**Cost.** Such a record is listed twice.
