# An HTTP order whose caller left unheard

Open. A model found it while it fixed [its wider case](bugs/frozen-gateway-purges-later-mail.md). `faults/unheard-hang-up-purges-later-mail` shows it.

A server drops an order whose caller has hung up, and gives up on any after 15 s. That leaves a server that was frozen with the request in its socket, or cut off for less
than 15 s, and that has not heard the hang-up when it goes on: the caller kept the connection open, a proxy did, or the line lost the packet.

Such a server has received just what it would from a caller that still waits, and whose order it must obey. So no rule on its side can be right for both. Only the request
could tell them apart, by naming the count of orders that its caller last saw, as the Java client's and the command's do. Demanding that would refuse every order of
every program written for 0.3.0's HTTP API, so it was not built.
