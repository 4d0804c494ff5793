# One huge message ended the MQTT bridge at each start

**Found by** a model, testing 0.5.0.

**How it showed.** 100 MB exhausted a heap of 512 MB.

**Cause.** The message and its dead letter were in memory several times over.

**Fix.** `MqttSieve` reads past all but the first 8 MiB.

**Test.** `MqttWireTest.flawedAndHuge…`

**Cost.** The dead letter has only those.
