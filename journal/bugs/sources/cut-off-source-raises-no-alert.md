# Records that reached no leader raised no alert

**Found by** a model, reading the code.

**How it showed.** A source's calls timed out for 70 s on their way to a sound depot, and no group had an alert.

**Cause.** `source-waits` was raised only by the leader that refuses the records.

**Fix.** A client that repeats records after a timeout tells the agent's home, or else the roster, and tells them again once it has an answer.
A bridge that is cut off from all servers has [an alert of its own](cut-off-bridge-raises-no-alert.md).

**Test.** `SourceTest.soDoRecordsThatReachNoLeader`.

**Cost.** A request of level 8, for at most 20 agents of a client at a time.
