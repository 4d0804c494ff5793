# Another client's ID token was taken

**Found by.** A model tester of 0.7.0.

**How it showed.** A token with Hopmail among its audiences and another client's `azp` got 200.

**Cause.** Only the audience was checked.

**Fix.** Another `azp` counts only in an access token. That is one for the separate `--audience`, or one that its type marks as such.

**Test.** `faults/access/token-of-another-client-is-taken`, and `TokenReaderTest`.

**Cost.** Programs whose access tokens have no such mark need `--audience`.
