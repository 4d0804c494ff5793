# `join` put `stores_ids` back, and a breaker acted twice

**Found by.** A model, as tester of the operator's tools.

**How it showed.** A machine had removed the fleet's `stores_ids` for its own gateway. After a renewal by `join` it was back, and a command was retried.

**Cause.** The files were merged setting by setting.

**Fix.** A connector that the machine has is kept as a whole. One that it lacks altogether is still added, since that is how new ones reach it.

**Test.** `KitTest.aConnectorOfItsOwnIsKeptAsAWhole`.

**Cost.** A setting that the fleet adds to an existing connector no longer arrives by `join`.
