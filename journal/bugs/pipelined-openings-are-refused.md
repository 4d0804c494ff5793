# A caller that pipelined was told that it had hung up

**Found by.** A model, as tester of the second fixes to clients.

**How it showed.** Of three pipelined openings, the first got 409.

**Cause.** A second read of later requests' bytes counted as a hang-up, to bound the reading.

**Fix.** Up to 1 MiB is read, and only the end of the stream is a hang-up.

**Test.** `CallerConnectionTest.oneThatHasSentItsNextRequestsStillDoesAndIsToldToSendThoseAgain`.

**Cost.** The requests behind the first must still be sent again.
