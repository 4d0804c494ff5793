# An agent that took no mail stopped a bridge

**Found by** a model, reading 0.5.0's manual.

**How it showed.** Once the records of an agent whose creation was denied had filled the bridge's memory, no other agent of that MQTT bridge or Kafka partition got any. A full mailbox is refused in the same way.

**Cause.** Waiting records stayed in memory, and MQTT's acknowledgments go in order.

**Fix.** When the bridge is full, it takes back the records of an agent that keeps refusing them, and queues them and their successors on disk. MQTT's are acknowledged once they are synced.
Kafka's offset stays behind them, since its partition may move to another bridge. This replaces the dead letters for a missing agent's messages, since a delay must not turn mail into dead letters.

**Test.** `BridgeTest.recordsThatKeepOthersOut…` and `anOffsetPassesNoRecord…`, and `faults/sources/stuck-agent-stops-the-bridge`. A first script paused the agent instead, and showed nothing: 0.5.0 passed it too.

**Cost.** Up to 1 GiB of the bridge's disk, which then has the only copy of those MQTT messages. A bridge of 0.5.0 does not read it.
