# A depot that was cut off obeyed a revoked admin

**Found by.** A model, as tester of 0.5.0.

**How it showed.** The revocation got 204, and 20 s later that admin retired an agent.

**Cause.** `revoke` waited for the roster alone, and each group's leader goes by its own server's map.

**Fix.** Each log entry counts the revocations in its leader's map. `Revocation` succeeds once every group has committed the roster's count, and otherwise fails as pending and names the groups. A leader whose map has fewer than its log takes no calls but servers' own. Asking a majority of each group for its map would need no new format, but the member that was left out could then be elected.

An order that one group admitted before the revocation may still reach another after it. A leader with an old map also keeps a revoked host's session until it hears.

**Test.** `RevocationTest.aRevocationIsPendingUntilEveryGroupHasIt` and `aNewLeaderWithAnOldMapObeysNoRevokedCaller`.

**Cost.** Level 7: a byte or two in each entry and snapshot, and one request. Below that level `revoke` waits only for the roster. A stalled group keeps a revocation pending, though it holds everywhere else.
