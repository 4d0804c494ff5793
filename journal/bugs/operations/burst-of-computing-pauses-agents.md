# Forty healthy handlers on one core were all paused

**Found by** a model, as tester of the link between hosts and depots.

**How it showed.** Each computed for a second. None was applied, and all forty agents were paused after 98 s.

**Cause.** They shared the core, so each took 40 s, and the limit of 30 s was wall time.

**Fix.** Time that a handler's thread waits for a core no longer counts. Linux's scheduler gives that figure (`CoreWaits`), which also covers other processes on the machine. On other systems the limit is still wall time. A cap on running handlers was not taken, since a few that spin would then hold up all the rest. Counting only processor time was not either, since a handler that blocks would never be failed.

**Test.** `StarvationTest.onlyTimeWithACoreCountsTowardAHandlersLimit`, and `CoreWaitsTest`.

**Cost.** An endless loop on a crowded host is failed later. A host reads one small file for each handler that it finds running at a beat. Not measured.
