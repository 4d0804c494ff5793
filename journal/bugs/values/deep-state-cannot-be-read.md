# A value 500 levels deep could not be read from outside

**Found by.** A model, as tester of open leads.

**How it showed.** HTTP answered 500 for the whole state, and `inspect --json` failed.

**Cause.** The answer wrapped the value's tree in more levels, past the writer's limit.

**Fix.** [Stored JSON is written as text](../memory/state-read-ends-server.md), which has no levels.

**Test.** `PayloadsTest.storedJsonIsPassedOnAsItIsAndNeverDecoded`.

**Cost.** None.
