# A report that could not be read was dropped with no gap

**Found by** a model, testing 0.7.0 (K9).

**How it showed.** A trip of type 2 was acknowledged, and its agent heard nothing.

**Cause.** `Master` acknowledged whatever it could not decode.

**Fix.** It finds the addresses from the count and the length, spools a gap for their agents before the acknowledgment, and interrogates. If it cannot find them, all the station's agents get one.

**Test.** `faults/sources/short-time-tag-drops-trip-with-no-gap`

**Cost.** A station that keeps sending such a type for a configured point gives a gap each time, and an interrogation at most every 5 s.
