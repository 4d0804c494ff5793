# Revoking a name with a slash barred nobody

**Found by.** A model tester of 0.7.0.

**How it showed.** `user:east/ana` was "revoked", and went on reading.

**Cause.** Her name is `user:east%2Fana`, and a revocation took any text.

**Fix.** `Identity.checkClientName` refuses a name that nobody can have, and gives the right spelling. New grants are checked too.

**Test.** `faults/access/revoking-a-name-with-a-slash-bars-nobody`, and `TrueRefusalsTest`.

**Cost.** Such a revocation that 0.7.0 took must be given again.
