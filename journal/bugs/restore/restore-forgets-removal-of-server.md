# A restore forgot the removal of a server

**Found by** a model tester of 0.5.0.

**How it showed.** A stolen server's removal waited for a stalled group. After a salvage it was no longer leaving, and was admitted when it started.

**Cause.** The restored map emptied its list of retiring servers, and kept the servers.

**Fix.** It leaves them out and revokes them.

**Tests.** `StrayServersTest.aRemovalThatHadStalledEndsWithTheRestore`, and the fault script of this name.

**Cost.** A restore during a replacement needs enough servers without the old one.
