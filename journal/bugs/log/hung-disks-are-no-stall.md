# A group whose disks hung was not shown as stalled

**Found by** a model, as tester of 0.5.0.

**How it showed.** The syncs of two of three servers hung. Nothing was saved for 35 s, but the depot waited for nobody and `/readyz` gave 200.

**Cause.** A leader judged a stall by who answered its heartbeats, which needs no disk.

**Fix.** A leader that has had entries to commit for 5.2 s, and has committed none, names the voters that have not saved the next.

**Test.** `SlowVotersTest.aLeaderWhoseEntriesStandUncommittedNamesTheDisksThatHang`, which failed first.

**Cost.** A group whose every commit takes over 5 s also shows as stalled.
