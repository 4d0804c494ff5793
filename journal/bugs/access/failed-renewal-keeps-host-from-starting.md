# A failed renewal kept a host from starting

**Found by.** A model tester of 0.7.0.

**How it showed.** With its key mounted read-only, the host exited at its next start.

**Cause.** A start had to finish the renewal that `renewed.pem` held.

**Fix.** A start tries that, and goes on. `Credentials` takes the two files if they match, and otherwise `renewed.pem`.

**Test.** `faults/access/failed-renewal-keeps-host-from-starting`.

**Cost.** None.
