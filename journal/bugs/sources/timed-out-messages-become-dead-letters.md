# Messages that timed out and were saved became dead letters

**Found by** a model, as tester.

**How it showed.** A depot stalled, an MQTT bridge moved its messages to disk, and the depot then committed a batch of them. Sent again, one was `too-old`.

**Cause.** A file of waiting messages is sent alone, so its replay stops short of the agent's latest records. The bridge took its own repeats for such only if they were answered `duplicate`.

**Fix.** A record that fits all that its agent keeps is the bridge's own repeat if this run has saved a lower position there, and not yet this one.

**What is left.** A source's first messages since the bridge started have no such position below them. Their answer is the one that a publisher's repeat or a restarted counter would get, so they stay dead letters that may have acted.
Asking each agent for its position first would tell, at the price of a round trip for each new source.

**Test.** `BridgeTest.norIsOneThatStopsShort…`, and `timed-out-messages-become-dead-letters`. `first-messages-time-out-into-dead-letters` is expected to fail.

**Cost.** None.
