# An HTTP order whose caller left unheard

Open. `faults/mail/held-up-order-purges-later-mail` shows it.

A server drops an order [whose caller has hung up](bugs/frozen-gateway-purges-later-mail.md), or [that may have lain in its socket during a freeze](bugs/unheard-hang-up-purges-later-mail.md),
and gives up on any after 15 s. That leaves a caller who gives up unheard: it keeps the connection open, a proxy does, or the line loses the packet. Its order can still act late if:

- the line or a proxy holds the request up, and then delivers it;
- a machine is paused in such a way that its monotonic clock stops too;
- or the caller waits for less than the manual asks, and the server is slow or cut off for that long.

Such a server has seen just what it would from a caller that has only now sent its order. So no rule on its side can be right for both. Only the request
could tell them apart, by naming the count of orders that its caller last saw, as the Java client's and the command's do. Demanding that would refuse every order of
every program written for 0.3.0's HTTP API, so it was not built.
