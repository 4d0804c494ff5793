# Compacted records were lost with no gap

**Found by** a model, testing 0.5.0.

**How it showed.** 12 of 51 records came. The MQTT bridge was as silent about a restore or a lost session while it was stopped.

**Cause.** No reader can see what compaction has removed. The MQTT bridge kept nothing between runs.

**Fix.** A compacted topic is refused without `--accept-compaction`. The MQTT bridge notes its era and session in `FILE.state`. What a broker drops from a full queue cannot be known: it looks like a message that was never published.

**Test.** `KafkaBridgeTest.aCompactedTopicIsRefused`, `MqttBridgeTest.aSessionThatWasLost…`

**Cost.** None.
