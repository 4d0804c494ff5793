# One slow disk kept a power cut from ending

**Found by** a model, as tester of 0.5.0.

**How it showed.** All three servers came back, one with syncs of 1.5 s. A cold election needs its vote, and no mail flowed for 70 s.

**Cause.** [Late votes were dropped](slow-voter-never-elects.md).

**Fix.** As there.

**Test.** `SlowVotersTest.oneSlowVoterCostsAFewOfItsDelays`, which failed first.

**Cost.** As there.
