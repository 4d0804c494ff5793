# A gateway's error pages ended every server

**Found by** a model that tested 0.5.0.

**How it showed.** 100,000 commands each got a 503 with a page of 2 KB, and the servers ran out of heap.

**Cause.** Each command kept its last error, uncounted.

**Fix.** That of [the paused agents](paused-agents-end-all-servers.md). The errors are counted apart from the commands, since a command's footprint decides where parcels are cut, which is part of the format.

**Test.** `FailureTextsTest.theErrorsOfManyAttemptsAreCountedAndThenCutShort`, and the script.

**Cost.** The same.
