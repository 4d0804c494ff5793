# An HTTP opening that had timed out fenced a later one

**Found by.** A model, as tester of the fix for hung-up callers.

**How it showed.** A frozen server woke, and opened a lane for a caller that had since opened it elsewhere. That caller's next message was answered `fenced`. It was seen once, and has no script.

**Cause.** [Only orders](../mail/frozen-gateway-purges-later-mail.md) asked whether their caller still waited.

**Fix.** An opening asks too, before it starts.

**Test.** `LateOrderTest.anOrderWhoseCallerHasHungUpIsNotGiven`.

**Cost.** One read of a socket. An opening that is already on its way when its caller hangs up can still fence a later one, which loses nothing.
