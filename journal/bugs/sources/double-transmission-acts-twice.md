# A change that was sent twice acted twice

**Found by** a model, testing 0.7.0.

**How it showed.** A station sent each change without a time and then with one, and the breaker got two executes.

**Cause.** The test for an echo needed equal times and another cause.

**Fix.** `iec104/Echoes` pairs each timed copy with its change, in order, for 30 s of connected time.

**Test.** `faults/sources/double-transmission-acts-twice`

**Cost.** The agent gets the copy without the time. A copy that comes behind a later change of its point is a gap. A host that restarts between the two copies delivers both.
