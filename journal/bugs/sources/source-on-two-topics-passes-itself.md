# A source on two topics passed itself

**Found by** a model tester of 0.7.0, with the fault script of this name.

**How it showed.** Three relays each published on two topics, with one counter. About 400 of 1,000 messages became `number-reused` dead letters.

**Cause.** `SourceOrder` holds a topic's first record under a new name. The same source's next record, on another topic, was sent at once.

**Fix.** A record also waits for every held record of its own source and agent. Both queues are in the order of arrival, so the oldest record heads both, and none waits for ever.
One queue for each agent would have been simpler, but a collector with thousands of sources would then take one record for each round trip.

**Test.** `BridgeTest.aSourceKeepsItsOrderAcrossTopics`.

**Cost.** One more map entry while a record is held.
