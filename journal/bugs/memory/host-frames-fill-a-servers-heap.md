# A host's frames could fill a server's heap

**Found by.** Reading, after the same was fixed for clients. It was not shown on a running server.

**Cause.** A host's frame was bounded only at 24 MiB. It could decode to millions of objects, as a list in any frame or as a turn's actions.
A host could open any number of links, each with an unfinished frame. Only the host itself kept its windows for turns.
A join token's certificate has a host's role, and could do all that needs no session.

**Fix.** A host's frame has a client's limit on items. Only an offer may have more: one number for two bytes. A turn's actions are counted before they are decoded.
One host's links share 96 MiB of buffers on each server. While a depot is overloaded, a host loses its link if it sends a large frame without room,
or 144 MiB of smaller turns that have yet to commit.

**Not fixed.** Small frames and unread answers [came later](../access/host-floods-its-servers.md), with a rule that replaced the one for an overloaded depot. Growth is not charged to a host:
it can create agents on other hosts and have honest code grow them, so no share for each host would keep it from filling the budget.

**Test.** `FrameItemsTest`, `NetworkTest.oneHostsUnfinishedFramesShareALimit`, and in `StolenHostKeyTest`, `aTurnOfMillionsOfActionsIsRefusedBeforeTheyAreDecoded` and the one after it.

**Cost.** A host whose links to one server die with several of the largest turns unfinished may have its next closed too, until the server drops the dead ones after 12 s.
