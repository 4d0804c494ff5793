# A frozen console obeyed an order on a connection that it had yet to accept

**Found by** a model, as tester of [the fix for frozen servers](unheard-hang-up-purges-later-mail.md).

**How it showed.** `hopmail console` was stopped, and a purge was sent to it on a new connection and repeated elsewhere. It woke and dropped later mail.

**Cause.** The console serves plain HTTP, so the kernel took the connection and the request without it.

**Fix.** Without TLS, connections that are accepted within 2 s of a freeze's end count as frozen too.

**Test.** The script of this name, which failed without the fix, and `CallerConnectionTest.withoutTlsSoMayOneThatIsAcceptedJustAfterIt`.

**Cost.** The console refuses orders for 2 s after a freeze.
