# A record that was listed as skipped was delivered by the next bridge

**Found by** a model, as tester, and another that read the code.

**How it showed.** Five `unknown-agent` letters were delivered from the file, and again after a restart of the bridge.

**Cause.** The list of skips was not asked about a replay [that Kafka vouches for](unordered-timestamps-make-dead-letters.md). And a standby read it only as it started.

**Fix.** Both kinds of replay ask it. A bridge reads the rest of the file whenever it takes over a session or a partition.

**Test.** `BridgeTest.aSkippedRecordStaysSkipped…` and `aStandbySkips…`, `KafkaClientsTest.aPartitionComesWith…`, and the script.

**Cost.** A rebalance reads the dead letters that were written since the last.
