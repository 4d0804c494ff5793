# Servers kept showing an intermediate that had been renewed

**Found by.** A model, as tester of 0.5.0.

**How it showed.** With `ca.pem` copied last, HTTP clients were refused by all servers once the old intermediate ended.

**Cause.** `Credentials` watched only `cert.pem` and `key.pem`.

**Fix.** It watches `ca.pem` too.

**Test.** `CompanyAuthorityTest.aRenewedIntermediateIsShownThoughItsFileComesLast`.

**Cost.** One more look at a file's time for each handshake.
