# A login without a grant failed

**Found by.** A model tester of 0.7.0.

**How it showed.** It exited with 1, and left no `cluster.toml`.

**Cause.** It needed the map, which needs a right.

**Fix.** It then saves the seeds alone, and says that the person has no grant.

**Test.** `faults/access/login-without-a-grant-fails`.

**Cost.** None.
