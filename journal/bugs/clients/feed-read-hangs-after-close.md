# A read of a feed hung after its client was closed

**Found by.** A model tester of 0.5.0.

**How it showed.** A thread that waited on a quiet feed never returned.

**Cause.** Between polls the read was only a timer, on a thread that the closing stops.

**Fix.** `Calls.sleep` ends at the closing too, and the next poll then fails.

**Test.** `TrueAnswersTest.closingAClientEndsItsWaitForAFeed`.

**Cost.** None.
