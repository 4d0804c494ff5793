# After a long election, distant hosts were declared down

**Found by** a model, by comparing faults in the simulator with the build before [followers' rare beats](../../idle-cost.md).

**How it showed.** A leader lost its followers but not its hosts, and the election took over 1.2 s. The new leader gave up as many as all ten hosts with a round trip of 600 ms.

**Cause.** It counted their silence from the old leader's. But that had gone on answering them, so they were still resting, and had only half a second to answer their welcome.

**Fix.** At most 0.7 s of the old leader's silence counts, which is a usual election.

**Test.** `QuietHostTest.distantHostsThatTheOldLeaderAnsweredThroughALongElectionAreNotGivenUp`.

**Cost.** After a long election, a host that fell silent with the leader is found up to 0.3 s later.

**A second fix.** A host with a round trip of over 0.8 s could still be given up. One that measures 0.7 s to a follower now sends it every beat, so that a new leader knows its true silence.
That costs such a host ten more frames a second. The test is `QuietHostTest.aHostWithARoundTripOfASecondOutlastsALongElection`.
