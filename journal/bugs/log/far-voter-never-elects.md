# One distant voter kept a majority without a leader

**Found by** a model, as tester of 0.5.0.

**How it showed.** One follower's round trip took 1 s, and the leader was killed. Nobody was elected in 60 s.

**Cause.** [Late votes were dropped](slow-voter-never-elects.md).

**Fix.** As there.

**Test.** `SlowVotersTest.oneSlowVoterCostsAFewOfItsDelays`, which failed first.

**Cost.** As there.
