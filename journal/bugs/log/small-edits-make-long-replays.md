# Small changes to a large value put off snapshots

**Found by** reading the rule for snapshots beside the new deltas.

**How it showed.** A turn that changes one byte of a 1 MiB value logs a few dozen bytes, but each member copies the whole value. In the simulator, 400 MiB of such copying brought no snapshot. A restart would repeat all of it, in steps that were bounded only by bytes of log.

**Cause.** The size of the log stood for the work of replaying it.

**Fix.** An entry counts as its own bytes plus a 64th of what applying it copied, both toward the next snapshot and toward a step of replay. The 64 is an estimate, not a measurement.

**Test.** `SmallEditsTest`, and `FileStorageTest.aShortLogThatIsSlowToReplayGetsOneSnapshot`.
