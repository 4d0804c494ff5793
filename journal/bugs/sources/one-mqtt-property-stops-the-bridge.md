# One odd property stopped the MQTT bridge

**Found by** a model, testing 0.5.0.

**How it showed.** An empty response topic ended each connection, and each start.

**Cause.** The client refuses what Mosquitto forwards.

**Fix.** `MqttSieve` drops the properties that the bridge does not use. A malformed topic makes a dead letter.

**Test.** `MqttWireTest.flawedAndHuge…`

**Cost.** One more copy of each message.
