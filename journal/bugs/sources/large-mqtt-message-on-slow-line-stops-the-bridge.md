# A large message on a slow line stopped the MQTT bridge

**Found by** a model, testing 0.5.0.

**How it showed.** Each connection timed out before 3.5 MB had come.

**Cause.** The client takes only whole packets for signs of life.

**Fix.** `MqttValve` counts any bytes.

**Test.** `MqttWireTest.aPartOfAMessage…`

**Cost.** None.
