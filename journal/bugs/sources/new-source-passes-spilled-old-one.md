# A source's new name passed its old name's spilled records

**Found by** a model tester, with the fault script of this name.

**How it showed.** While a client's message waited for memory, an agent committed a device's records as 0, 1, 100, 101, 102, 2.

**Cause.** A pass skips spilled runs that have only the waiting senders' marks, which one name in 62 shares. It then restored the order only within one name.

**Fix.** If the entry that would pass is a source's, the oldest record of any source passes instead.

**Test.** `faults/sources/new-source-passes-spilled-old-one`.

**Cost.** A walk over the agent's sources for each record that passes.
