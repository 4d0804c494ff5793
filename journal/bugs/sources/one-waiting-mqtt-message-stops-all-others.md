# One message for a missing agent stopped the MQTT bridge

**Found by** a model, testing 0.5.0.

**How it showed.** Another agent stayed at 59,999 of 70,000.

**Cause.** Acknowledgments must go in order.

**Fix.** At first, once a missing agent kept all others out, its messages became dead letters. They now [wait on disk](stuck-agent-stops-the-bridge.md).

**Test.** `MqttBridgeTest.aBacklogOfMoreThanAllPacketIds…`

**Cost.** That disk.
