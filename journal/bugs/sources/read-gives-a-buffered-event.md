# An IEC 104 read gave an old event

**Found by** reading the connector.

**How it showed.** An interrogation passed an event in the station's buffer. If the event had no time, or the station's clock was ahead, a read then gave it.

**Cause.** Only an event's time showed that it had waited.

**Fix.** After an interrogation, an event that contradicts it is in doubt until the station has been quiet for 2 s. A read then interrogates again, and takes that answer even if more events follow.

**Test.** `WireTest.aReadIsNotAnsweredByAnEventThatIsOlderThanTheInterrogation` and `WireTest.aReadGetsItsInterrogationsValueThoughTheBufferGoesOn`.

**Cost.** A station that is never quiet is interrogated for each read of a point that has changed.

**What is left.** A station that holds events back while its line is idle, and whose clock is ahead. Its events look like new ones in every way.
