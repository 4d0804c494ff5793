# A weak server's depot left its region, or stayed with that server

**Found by** a model, from reading the code before a run with 200 servers.

**How it showed.** Of 14 servers that were behind in their own depots, 13 lost the depot to a server in another region. And where two members of a depot were weak, the second was never moved if the first move took over a minute.

**Cause.** A neighbour was sought only for a depot in which the weak server kept up. A server's relief ended a minute after its last report, but moves end one at a time, since each change of the map voids the reports of the others.

**Fix.** The neighbour that leads fewest comes first in both cases. Waiting for a move does not use up the minute. An heir that proves weak is replaced at once, since its move might never end.

**Test.** `WeakServersTest`.

**Left.** Only leaders have a limit on how many a region gives up. Other members move off any number of weak servers.
