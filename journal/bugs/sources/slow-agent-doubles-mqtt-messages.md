# A slow agent doubled MQTT messages

**Found by** a model, testing 0.5.0.

**How it showed.** With `--at-least-once` and no fault, 90,000 of 60,000 took effect.

**Cause.** The bridge waited for room on the thread that sends pings, so the broker ended the connection.

**Fix.** `MqttValve` stops reading instead.

**Test.** `MqttWireTest.pingsGoOn…`

**Cost.** The bridge uses internal classes of the HiveMQ client, which has no API for this.
