# A caller that pipelined was told that it had hung up

**Found by.** A model, as tester of the second fixes to clients.

**How it showed.** Of three pipelined openings, the first got 409.

**Cause.** A second read of later requests' bytes counted as a hang-up, to bound the reading.

**Fix.** Each order [names the count of orders that its caller saw](../../late-http-orders.md). That replaced a first fix, which watched the caller's connection.

**Test.** The script of this name, `OrdersTest` and `LateOrderTest`.

**Cost.** A read before each order.
