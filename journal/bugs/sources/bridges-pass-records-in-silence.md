# Bridges and connectors passed over records in silence

**Found by** a model, reading the bridges as their tester. Each row's test failed before its fix, apart from `StampsTest`, which came with its class.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Kafka lost its log's tail while the bridge was away, and the new records under those offsets were never read | An offset was committed without its leader epoch | The offset's note has the epoch. The bridge reports a gap, and reads from where the logs part | `KafkaBridgeTest.recordsUnderOffsets…` |
| A device's counter started again after the bridge had reconnected. Its new events were acknowledged, and left no dead letter | Only a step back within one connection told a publisher's repeat from the broker's | A duplicate without MQTT's DUP flag is kept too. The client hides that flag, so `DupFlag` reads it by reflection | `MqttBridgeTest.aNewRunKeeps…` |
| Messages of a `--topic` that had been dropped still reached agents | A session keeps its subscriptions | They are dead letters | The same |
| With `--at-least-once`, a lost answer could leave an older state as an agent's last | Of a repeated batch, all but the latest 16 were sent again | The agent's later records go again too | `BridgeTest` |
| On a quiet topic, a bridge said nothing of a restore | Only a refused record told it | It asks every 5 s | `KafkaBridgeTest.afterARestore…` |
| A connector's invalid event was settled, and never logged | The host logged only the depot's verdicts | It logs from the receipts, and counts the lines that it leaves out | `DeviceEventsTest` |
| `12.0` named another agent than `12`, an empty key named `f-`, and a time in seconds was one in 1970 | Text was taken as it came | Numbers have one form, and the other two are dead letters | `InboundTest`, `StampsTest` |

Keeping every MQTT duplicate would have needed no reflection, but each kill would then fill the file with ordinary repeats.

**Cost.** One call in 5 s for each bridge. Rates were not measured again.
