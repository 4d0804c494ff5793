# An MQTT bridge exited if its first backlog had to wait

**Found by** a model, testing 0.5.0.

**How it showed.** It ended with "cannot subscribe".

**Cause.** The bridge waited for room on the thread that sends pings, so the broker ended the connection.

**Fix.** `MqttValve` stops reading instead. Once the broker has accepted the bridge, a broken connection is made again.

**Test.** `MqttWireTest.pingsGoOn…` and `aBrokenConnection…`

**Cost.** The bridge uses internal classes of the HiveMQ client, which has no API for this.
