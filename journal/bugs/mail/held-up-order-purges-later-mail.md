# An HTTP order that a line held up acted after a later one

**Found by** a model, as tester of the fix for frozen servers.

**How it showed.** A purge timed out and was repeated elsewhere. The line then delivered the first, which dropped three acknowledged messages.

**Cause.** The gateway learnt the count of orders itself, and so renewed a request of any age.

**Fix.** Each order [names the count that its caller saw](../../late-http-orders.md).

**Test.** The script of this name, `OrdersTest` and `LateOrderTest`.

**Cost.** A read before each order.
