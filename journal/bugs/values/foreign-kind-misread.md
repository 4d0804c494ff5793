# A class of another package was read as another

**Found by** a model, as tester, from the known issues.

**How it showed.** `orders.Close` was decoded as `plant.Open`.

**Cause.** That of [nested-kind-misread](nested-kind-misread.md).

**Fix.** The same.

**Test.** `KindTest.norIsOneThatTheReceiverHasNeverHeardOf`.

**Cost.** No more.
