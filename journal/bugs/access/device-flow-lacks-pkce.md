# The device flow lacked PKCE

**Found by.** A model tester of 0.7.0.

**How it showed.** Keycloak refused `hopmail login` for a client that must use PKCE.

**Cause.** Only the console's flow sent a challenge.

**Fix.** The device flow always sends a challenge and its verifier.

**Test.** `faults/access/device-flow-lacks-pkce`.

**Cost.** None.
