# A region's hold missed a host that was revoked or added

**Found by** the author of [what follows a device](../../device-history.md), from reading.

**How it showed.** A host was revoked while only its depot had a hold on its region, and its breaker could then be assigned elsewhere.
And a depot that had missed one map called a hold on its region in force, though the region had a new host in another depot.

**Cause.** A revocation asked no depot. An addition asked before it committed, so the answer could not know of it.

**Fix.** A revocation waits half a second for the host's depot, and copies its holds too. If that is silent and the host has devices, the roster holds the host, for an operator to release.
From level 9, an addition that gives a region one more depot is answered only once an earlier depot has committed the new map's version (`NewHostCheck`). Clients then see that an older map cannot vouch for a hold.

| Rejected | Why |
|---|---|
| Refuse the revocation | A stolen key must be shut out at once |
| Remember each revoked host's region until its depot answers | A new record and a task in the roster, to save one release in a rare case |
| Hold each new host until the region has heard | Thousands of hosts would fill the book of holds |
| Have the depot promise the next version before the addition | If the order then failed, its holds would be pending until some other change |

**Test.** Four cases of `DeviceHistoryTest`, of which three were seen to fail as they stand.

**Cost.** A revocation during an election of the host's depot can leave a needless hold, which stops first assignments until it is released.
An addition whose region falls silent ends in doubt. Nothing stops an operator from starting that host all the same.
