# A lost CONNACK hid a lost session

**Found by** a model, testing 0.5.0.

**How it showed.** 11 of 23 messages came, with no gap.

**Cause.** The broken connection made an empty session, which the next took for the old one.

**Fix.** A CONNECT with no answer is a gap.

**Test.** `MqttWireTest.aBrokenConnection…`

**Cost.** Behind a proxy that accepts and then closes, each outage gives one gap, though nothing may be lost.
