# A read followed its agent out of the region

**Found by.** A model tester of 0.7.0.

**How it showed.** A reader for the east saw an agent's state on a host in the west.

**Cause.** A hop within one depot keeps its waiters, whose region was checked only as they came.

**Fix.** As for [a waiting read](waiting-read-outlasts-its-grant.md), with the agent's present host.

**Test.** `faults/access/read-follows-agent-out-of-region`.

**Cost.** The same.
