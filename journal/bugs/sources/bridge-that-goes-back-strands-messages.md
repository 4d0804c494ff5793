# An MQTT bridge that went back to 0.5.0 lost what waited on its disk

**Found by** a model, reading the code.

**How it showed.** An agent got 14,784 of 20,000 messages, with no dead letter.

**Cause.** The new bridge acknowledged what it had moved to disk, where 0.5.0 does not look. Later messages then passed those.

**Fix.** It moves nothing there until the upgrade is finalised, and logs that. Kafka keeps its own copy, so that bridge is as it was.

**Test.** `BridgeTest.noOnlyCopyGoesToDisk…`

**Cost.** Until then a stuck agent holds up the others, as in 0.5.0. Nothing stops an old bridge after finalising, so the changelog says not to go back then.
