# A replaced MQTT bridge passed waiting messages

**Found by** a model tester of 0.7.0, with the fault script of this name.

**How it showed.** A frozen bridge was replaced, and woke. Both ran on, and took the session from each other. The old one delivered a message past 20,000 on the new one's disk, which became dead letters.

**Cause.** A bridge read the roster's stamp once, and again only when it wrote to its own disk.

**Fix.** It compares the stamp on each new connection, before it takes any message, and ends if another has replaced it.

**Test.** `MqttProgressTest.aBridgeEndsOnceAnotherHasItsClientId`.

**Cost.** A bridge that loses its connection while the roster is down waits for the roster.
