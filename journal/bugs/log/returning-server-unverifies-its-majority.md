# A returning server took the votes of a sound majority

**Found by** a model, as tester of the fixes for 0.8.0. No release had it.

**How it showed.** In a group of five, a server returned after 17 minutes, during an election. Four servers ran, and the groups waited for the fifth.

**Cause.** [The rule for old notes of clocks](../../lost-time.md#down-to-a-second) made each leaderless member that heard it count itself as rebooted. A cold quorum of five needs all five.

**Fix.** A member with fresh notes of two other voters keeps its vote (`log/LostTime`). As a candidate it counts the returning server's word as unverified, until it hears that server while it has a leader.

**Test.** `LongSilenceTest` and `faults/log/returning-server-unverifies-its-majority`.

**Cost.** No frame and no record. The group still waits if its majority needs the server that was away.
