# A frozen console obeyed an order on a connection that it had yet to accept

**Found by** a model, as tester of [the fix for frozen servers](unheard-hang-up-purges-later-mail.md).

**How it showed.** `hopmail console` was stopped, and a purge was sent to it on a new connection and repeated elsewhere. It woke and dropped later mail.

**Cause.** The console serves plain HTTP, so the kernel took the connection and the request without it.

**Fix.** Each order [names the count of orders that its caller saw](../../late-http-orders.md). That replaced a first fix, which watched the caller's connection.

**Test.** The script of this name, `OrdersTest` and `LateOrderTest`.

**Cost.** A read before each order.
