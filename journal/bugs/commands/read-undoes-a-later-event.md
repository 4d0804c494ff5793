# An IEC 104 read undid a later event

**Found by** a model tester of 0.8.0, with the fault script of this name.

**How it showed.** An agent heard that a breaker had closed, and then got a reading that called it open.

**Cause.** A read in doubt failed, and its next try took the interrogation's answer, whatever had come since.

**Fix.** The read waits in the connector, and ends as the answer comes (`iec104/Reads`).

**Test.** The script, and `WireTest`.

**Cost.** None.
