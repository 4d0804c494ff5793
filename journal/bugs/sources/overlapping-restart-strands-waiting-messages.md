# An overlapping restart stranded the messages on an MQTT bridge's disk

**Found by** a model tester of the fix for [a stuck agent](stuck-agent-stops-the-bridge.md). No release had it.

**How it showed.** A new bridge started before the old one had ended, and 2,000 acknowledged messages never took effect.

**Cause.** The new bridge found its folder locked and took another. That suits only Kafka, whose broker still has the records.

**Fix.** An MQTT bridge waits for its one folder before it connects, and logs that.

**Test.** `BridgeTest.aBridgeThatStartsBefore…`, and the fault script of this name. The script first stopped the old bridge only once the new one was reading; now it also does so once that is waiting.

**Cost.** A frozen bridge holds up its successor until it is killed.
