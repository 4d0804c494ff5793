# A repeated bounce acted twice

**Found by** a model, testing 0.7.0.

**How it showed.** On, off and on within one tick were repeated after a lost connection, and the agent got on, off, on, on.

**Cause.** The second "on" equalled one on its own connection, and so counted as new.

**Fix.** The run is [matched in order](../../repeats.md).

**Test.** `faults/sources/repeated-equal-events-act-twice`

**Cost.** A repeat that lies wholly within the last tick also gives a gap.
