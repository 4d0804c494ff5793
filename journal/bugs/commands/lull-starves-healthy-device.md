# Another device's retry cost a command its deadline

**Found by.** A model, as tester of the later fixes.

**How it showed.** While a hop waited, a command that had met one 503 was never retried, and ended as `UNKNOWN`.

**Cause.** [The lull between retries](failing-gateway-holds-hop.md) held every retry, whatever its deadline.

**Fix.** A command with under 30 s left is not held.

**Test.** `DrainSafetyTest.anotherDevicesRetryDoesNotCostACommandItsDeadline`.

**Cost.** Such retries can hold a hop or a drain until their deadlines.
