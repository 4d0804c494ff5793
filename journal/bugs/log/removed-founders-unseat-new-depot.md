# Two removed founders kept unseating their depot's new leader

**Found by** reading [the design](../../founding.md#depots). The simulator then showed it.

**How it showed.** Two founders committed a first roll that nobody heard of, and were cut off. Both were removed, and the depot was founded without them. They returned with their old maps, and it went through 19 terms in 15 s.

**Cause.** A server is revoked only once all its groups have moved. Until then every group heard its member of the depot.

**Fix.** Nobody hears the member of a server that is being removed, in a group that the map no longer gives it. A member whose own log has it as a voter still does.

**Test.** `ReturningFoundersTest`.

**Cost.** None.
