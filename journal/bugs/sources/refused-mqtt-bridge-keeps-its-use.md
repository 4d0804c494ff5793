# An MQTT bridge that never got in kept its use

**Found by** a model tester of 0.8.0, as a lead.

**How it showed.** A first start with a wrong template never reached its broker. The corrected bridge was refused as a second use.

**Cause.** The use was noted in the roster before the bridge connected.

**Fix.** It is only checked then. It is noted once a subscription is granted, or before the first message.

**Test.** The script.

**Cost.** Of two uses that start at the same moment, the refused one may leave a session at the broker.
