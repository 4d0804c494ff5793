# One odd revocation shut out every server

**Found by.** A model tester of 0.7.0.

**How it showed.** After a revocation of the server `generation<999999999999999`, every server counted as revoked.

**Cause.** The map's list of revocations has other kinds of entry too, and a request could add any text to it.

**Fix.** A request may add only an identity with a valid name, or an admission. The kinds are still parsed in several classes.

**Test.** `faults/access/odd-revocation-shuts-out-every-server`, and `TrueRefusalsTest`.

**Cost.** None.
