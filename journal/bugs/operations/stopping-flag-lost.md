# A stopping host could undo its own drain

**Found by.** A model, as tester of the fixes to hosts, from reading.

**How it showed.** Not shown on real processes. A host that got SIGTERM would hear of its drain, and ask to end it as it exited.

**Cause.** Two fixes changed `ShutdownDrain`, and the line that marks a host as stopping was lost between them.

**Fix.** The line is back.

**Test.** `ShutdownDrainTest`.

**Cost.** None.
