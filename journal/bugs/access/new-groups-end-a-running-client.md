# New groups ended a running client

**Found by.** A model tester of 0.7.0.

**How it showed.** A Java client kept its old certificate after a new login, until that expired.

**Cause.** A renewal had to have the same groups and provider.

**Fix.** It needs only the same role and name.

**Test.** `faults/access/new-groups-end-a-running-client`.

**Cost.** None.
