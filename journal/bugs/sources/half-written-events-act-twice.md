# Half-written events acted twice

**Found by** a model, testing 0.7.0.

**How it showed.** After a full disk and a restart, 28 of 100 events took effect twice.

**Cause.** A failed append left whole records, which the next process forwarded beside their repeats.

**Fix.** The file is cut back. If that fails too, the agent's tail knows the repeats.

**Test.** `faults/sources/half-written-events-act-twice`

**Cost.** None.
