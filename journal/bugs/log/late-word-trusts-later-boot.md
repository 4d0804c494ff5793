# A `trust-disk` that was held up could trust a later boot's disk

**Found by** a model, reading its own code for late HTTP orders.

**How it showed.** In the simulator, a request that was made before a server restarted verified the boot after it.

**Cause.** Only the gateway compared boots, and the command compared none. Either could freeze, or repeat its call, across a restart.

**Fix.** The request names the member's boot, and the member refuses any other. A gateway checks its tag after it has read those boots.

**Test.** `TrustDiskTest`, and the mutant `late-word-trusts-later-boot`.

**Cost.** None.
