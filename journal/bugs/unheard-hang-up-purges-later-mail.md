# A frozen server obeyed an HTTP order whose caller had left unheard

**Found by** a model, while it fixed [the case in which the hang-up arrives](frozen-gateway-purges-later-mail.md).

**How it showed.** A purge lay in a frozen server's socket. Its caller timed out, kept the connection open, and repeated it elsewhere. The server woke, obeyed the first, and dropped three later messages.

**Cause.** The server took a request that it had just read for one that had just come. This was first thought to have no fix, since a caller that still waits sends the same bytes. That overlooked that the server may refuse both.

**Fix.** A gateway looks at its clock four times a second. After a gap of 3 s it gives no order from a connection that was then open, answers 504, and closes it. [An order that the line holds up](../late-http-orders.md) is still not seen.

**Test.** `CallerConnectionTest.oneWhoseConnectionWasOpenDuringAFreezeMayHaveLeftAndIsToldToUseAnother`, and the script of this name, which failed without the fix.

**Cost.** After a freeze, each open connection serves one more request. If that is an order, or opens a lane, it must be sent again.
