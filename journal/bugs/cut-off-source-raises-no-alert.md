# Records that reach no leader raise no alert

**Found by** a model, reading the code. **Open, and not tried in code.**

**How it shows.** A source's calls time out for 70 s on their way to a sound depot, and no group has an alert.

**Cause.** `source-waits` is raised by the leader that refuses the records.

**What a fix needs.** A sender that is cut off from one depot could tell another group, with a new request. One that is cut off from all looks like one that was stopped, so the cluster would have to be told which bridges to expect.

**Test.** `SourceTest.soDoRecordsThatReachNoLeader` is expected to fail.
