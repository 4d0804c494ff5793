# Messages on disk waited for their broker

**Found by** a model tester of 0.7.0, with the fault script of this name, which is its test.

**How it showed.** A stuck agent's 2,000 messages were on the bridge's disk, and the broker went down. The agent recovered, and had one of them a minute later.

**Cause.** The MQTT bridge took receipts only inside a connection, and slept between two.

**Fix.** It delivers during that pause.

**Cost.** None. Delivery still rests while an attempt to connect waits for a silent broker.
