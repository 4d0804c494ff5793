# One slow voter kept a majority without a leader

**Found by** a model, as tester of 0.5.0.

**How it showed.** One follower's syncs took 1.2 s, and the leader was killed. Nobody was elected in 60 s.

**Cause.** A candidate polled again 0.7 s after its own sync, and dropped every vote that came later.

**Fix.** A vote lasts as long as its term. A candidate stands again only on answers from members that have reached its term, so their votes are no longer on the way.
Each term that ends without a commit doubles three waits, up to 32 times: a voter's loyalty, giving way to a better placed member, and a new leader's wait for its quorum.

**Test.** `SlowVotersTest`, whose cases all failed first. It passed 2,400 mixes of syncs up to 3 s and round trips up to 6 s, and keeps 400. `RaftSimulationTest` has 200 more seeds with such members among its faults.

**Cost.** A first election waits as before. After several that failed, a candidate's death can cost up to 14 s.

**Failed try.** With lasting votes and two of the doublings, 3 of 400 mixes still elected nobody for good. Two members stood in step, since neither gave way while standing, or voters backed a second candidate before they had heard the winner.
