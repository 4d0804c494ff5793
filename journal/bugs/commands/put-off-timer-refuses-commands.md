# After a timer had been put off, commands were refused with no fault

**Found by.** A model, as tester of the record of requests under faults.

**How it showed.** A timer's turn waited behind a hop, and mail came meanwhile. After the arrival a later hop cancelled an errand, or a turn's own command, and the breaker did not act. No hop had failed.

**Cause.** A new copy runs its mail before its timers, so the mail overtook the timer. While any turn was owed, the depot also waived the rules that make turns wait, for every input and every hop. That waiver is only for an agent that asks for its next hop as it arrives.

**Fix.** The copy is told that a timer is owed, and runs it first. The waiver now holds only while the waiting hop was asked for in `onArrival`. Otherwise the owed turn is spared only the wait for its own commands, and still waits for an errand.

**Test.** `CommandPlaceTest.aTimerThatWasPutOffLetsNoLaterTurnCancelItsOwnCommand`, `aTimerThatWasPutOffCancelsNoLaterErrand` and `aTimerThatWasPutOffIsNotStarvedByErrands`. The depot's rule alone mended only the second.

**Cost.** One more component of a load. A turn may now be put off for a second hop.
