# A frozen server obeyed an HTTP order whose caller had left unheard

**Found by** a model, while it fixed [the case in which the hang-up arrives](frozen-gateway-purges-later-mail.md).

**How it showed.** A purge lay in a frozen server's socket. Its caller timed out, kept the connection open, and repeated it elsewhere. The server woke, obeyed the first, and dropped three later messages.

**Cause.** The server took a request that it had just read for one that had just come. This was first thought to have no fix, since a caller that still waits sends the same bytes. That overlooked that the server may refuse both.

**Fix.** Each order [names the count of orders that its caller saw](../../late-http-orders.md). That replaced a first fix, which watched the caller's connection.

**Test.** The script of this name, `OrdersTest` and `LateOrderTest`.

**Cost.** A read before each order.
