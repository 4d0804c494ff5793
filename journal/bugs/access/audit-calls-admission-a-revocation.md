# The audit called an admission a revocation

**Found by** a model that read the code.

**How it showed.** `hopmail credentials admit scada` was audited as `revoke admit:ERA:scada`.

**Cause.** Admissions are stored among the revocations.

**Fix.** It is audited as `admit scada`.

**Test.** `RestoreTest.withoutTheRosterClientsAreHeldUntilTheyAreAdmitted`.

**Cost.** None.
