# An IEC 104 read gave an old event after a pause

**Found by** a model, reading the code. It was a known issue.

**How it showed.** A station was quiet for 2 s after an interrogation, and then sent an older event from its buffer. If that had no time, or the station's clock was ahead, a read gave it.

**Cause.** The connector took the pause for proof that the buffer was empty.

**Fix.** If a point's latest event differs from its last interrogated value, a read interrogates first.

**Test.** `WireTest.norByOneThatItsBufferHasKeptThroughAPause`.

**Cost.** The first read after a change waits for an interrogation, and commands wait behind that.
