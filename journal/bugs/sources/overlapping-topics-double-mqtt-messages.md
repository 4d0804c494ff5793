# Overlapping filters doubled MQTT messages

**Found by** a model, testing 0.5.0.

**How it showed.** 100 of 50 messages took effect.

**Cause.** A broker may send a copy for each subscription.

**Fix.** Such filters are refused, and an earlier run's filter that overlaps a new one is unsubscribed.

**Test.** `MqttBridgeTest.aWidenedFilter…`

**Cost.** Some sets of filters must be rewritten.
