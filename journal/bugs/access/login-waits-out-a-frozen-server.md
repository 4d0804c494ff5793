# Login waited a minute for a frozen server

**Found by.** A tester of the fix for machines' odd names, before its release.

**How it showed.** With the first of three seeds frozen, `hopmail login` took 62 s. That of 0.7.0 took 6 s.

**Cause.** That fix changed the HTTP client. The new one's connect timeout does not cover the TLS handshake.

**Fix.** Login passes over a server that does not finish a handshake within 5 s.

**Test.** `faults/access/login-waits-out-a-frozen-server`.

**Cost.** One more handshake for each of a login's one or two calls.
