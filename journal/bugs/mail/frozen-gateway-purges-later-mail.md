# An HTTP purge that had timed out dropped later mail

**Found by.** A model, as tester of the core.

**How it showed.** A purge went to a frozen server. Its caller hung up and repeated it elsewhere, and three messages were saved. The server woke, obeyed the first, and dropped them.

**Cause.** An order is bound to its agent's count of orders, which a gateway learns only when it reads the request.

**Fix.** Each order [names the count of orders that its caller saw](../../late-http-orders.md). That replaced a first fix, which watched the caller's connection.

**Test.** The script of this name, `OrdersTest` and `LateOrderTest`.

**Cost.** A read before each order.
