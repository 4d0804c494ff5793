# A server that was rebuilt elsewhere still voted from its first machine

**Found by** a model, as tester of the operator's tools, in the second wave.

**How it showed.** A frozen server was rebuilt under its name, and mail was saved with the new process. The frozen one woke, formed a quorum with a member that had been down, and 5 of 15 acknowledged messages were lost.

**Cause.** "Verified" was a member's own word, and never ended.

**Fix.** A leader or candidate whose roll names another boot of the member does not hear it, and challenges it (`Lineage`). It either shows that it follows that boot, by restart evidence or `trust-disk`, or takes a new boot id and is unverified. So is one whose own log names a later boot. Rolls now carry a silent member's last boot forward, where they had 0. The model in `models/` was not extended.

**Test.** `RaftTest.aProcessWhoseServerWasRebuiltElsewhereCountsNoLonger`.

**Cost.** After a restart of a process, one more round trip, up to one heartbeat, and one more roll; not measured.
