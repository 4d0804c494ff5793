# One 502 ended a login

**Found by.** A model tester of 0.7.0.

**How it showed.** `hopmail login` exited with 2, and "refuses: null".

**Cause.** Any answer to a poll but "pending" and "slow down" was final.

**Fix.** No answer, a 5xx or an error with no code is an outage. The poll slows down and goes on until the code expires.

**Test.** `faults/access/one-bad-gateway-ends-login`.

**Cost.** None.
