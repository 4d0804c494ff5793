# A connector's exception ended every host

**Found by.** A model, as tester of the clients and connectors.

**How it showed.** Its `getMessage()` threw. The attempt was made again on each next host, and ended that too.

**Cause.** The host's own thread turned it into text.

**Fix.** The class's name stands in, as for a handler's exception.

**Test.** `CommandDoubtTest.aFailureThatCannotDescribeItselfEndsOnlyItsAttempt`.

**Cost.** None.
