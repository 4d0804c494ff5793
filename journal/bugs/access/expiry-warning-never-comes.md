# The MQTT bridge never warned of an expiry

**Found by** a model, running a lead.

**How it showed.** Five messages expired while the bridge was away, and the next one with an expiry brought no warning.

**Cause.** The sieve dropped that property before the bridge looked for it.

**Fix.** It is kept. The loss itself cannot be seen: a session whose messages expired looks like one that got none.

**Test.** `MqttWireTest.theBridgeCanSee…`

**Cost.** None.
