# A grant that had been taken back still created agents

**Found by.** A model, by reading.

**How it showed.** `allow --remove` succeeded while a home that was cut off from the roster went on by its old map.

**Cause.** The order waited for the roster alone.

**Fix.** A removal adds an entry that bars nobody to the map's revocations, so `Revocation` can wait until every home has committed their count. A repeat waits too, before it says that there is no such grant. Asking the roster before each creation would have stopped sources whenever the roster stalls.

Two other gaps in grants are closed. A client's revocation drops its grants, which a host of that name would have inherited. A grant covers names under `broadcast/` only if its prefix says so.

**Test.** The three tests of grants in `RevocationTest`.

**Cost.** A few bytes of the map for each removal. A stalled home keeps a removal pending. Below level 7 it waits only for the roster.
