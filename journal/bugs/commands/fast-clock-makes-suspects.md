# Idle agents on a host with a fast clock became suspects

**Found by.** A model, as tester of the fixes to commands, from reading.

**How it showed.** In the simulator, restarts of a host whose clock was an hour ahead counted against an agent whose timer was not due.

**Cause.** Blame judged timers by the host's own clock, after turns had begun to follow the depot's.

**Fix.** It goes by the corrected clock, and by at most 2 s ahead. The first alone did not do, since a new process's first beats carry no correction.

**Test.** `BlameTest.aTimerThatIsDueOnlyByAFastClockMakesNoSuspect`.

**Cost.** None.
