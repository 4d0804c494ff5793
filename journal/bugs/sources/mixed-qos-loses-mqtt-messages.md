# Mixing QoS 1 and 2 made dead letters

**Found by** a model, testing 0.5.0.

**How it showed.** 10 of 20 messages were `number-reused`.

**Cause.** The manual allowed both under one counter, but MQTT keeps order only within one QoS.

**Fix.** The manual asks for one QoS for each source. A bridge cannot restore the order: positions may have gaps, so it cannot know that a message is still to come.

**Test.** The fault script's control runs that advice.

**Cost.** None.
