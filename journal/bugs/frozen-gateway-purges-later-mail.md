# An HTTP purge that had timed out dropped later mail

**Found by.** A model, as tester of the core.

**How it showed.** A purge went to a frozen server. Its caller hung up and repeated it elsewhere, and three messages were saved. The server woke, obeyed the first, and dropped them.

**Cause.** An order is bound to its agent's count of orders, which a gateway learns only when it reads the request.

**Fix.** Once it has a count, the gateway reads the caller's connection, and drops the order if that has ended. A caller that still waits then has had no later order answered before that count. [A hang-up that does not arrive](../late-http-orders.md) is not seen.

**Test.** `LateOrderTest.anOrderWhoseCallerHasHungUpIsNotGiven`, and `CallerConnectionTest`, which was written with its class.

**Cost.** One read of a socket for each order. A caller that closes its sending side before it has the answer is refused, and a request that is pipelined behind an order must be sent again.
