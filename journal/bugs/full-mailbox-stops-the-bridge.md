# An agent that took no mail stopped a bridge

**Found by** a model, reading 0.5.0's manual.

**How it showed.** Once a paused agent's records had filled the bridge's memory, no other agent of that MQTT bridge or Kafka partition got any. A denied creation did the same.

**Cause.** Waiting records stayed in memory, and MQTT's acknowledgments go in order.

**Fix.** When the bridge is full, it takes back the records of an agent that keeps refusing them, and queues them and their successors on disk. MQTT's are acknowledged once they are synced.
Kafka's offset stays behind them, since its partition may move to another bridge. This replaces the dead letters for a missing agent's messages: a dark region must not turn mail into dead letters.

**Test.** `BridgeTest.recordsThatKeepOthersOut…` and `anOffsetPassesNoRecord…`, and `faults/sources/full-mailbox-stops-the-bridge`.

**Cost.** Up to 1 GiB of the bridge's disk, which then has the only copy of those MQTT messages. A bridge of 0.5.0 does not read it.
