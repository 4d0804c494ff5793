# One message for a missing agent stopped the MQTT bridge

**Found by** a model, testing 0.5.0.

**How it showed.** Another agent stayed at 59,999 of 70,000.

**Cause.** Acknowledgments must go in order.

**Fix.** Once a missing agent keeps all others out, its messages are dead letters. An agent whose mailbox stays full still stops the bridge, with a warning: passing it would need a queue on disk.

**Test.** `MqttBridgeTest.aBacklogOfMoreThanAllPacketIds…`

**Cost.** Those messages no longer wait for ever.
