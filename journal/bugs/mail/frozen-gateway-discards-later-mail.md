# An HTTP discard that had timed out dropped later mail

**Found by.** A model, as tester of the fix for hung-up callers.

**How it showed.** [That fix](frozen-gateway-purges-later-mail.md) did not reach `recall` and `close-lanes`.

**Cause.** They began their order on the client's own thread, which knows no caller.

**Fix.** Each order finds its caller before it is handed over.

**Test.** `LateOrderTest.anOrderWhoseCallerHasHungUpIsNotGiven`, with those verbs.

**Cost.** None.
