# A host could drain itself 20 times in a row

**Found by** a model, as tester of what a host's key can do.

**How it showed.** The limit of 10 a minute let a host's key change the map twice as often, around the end of a minute.

**Cause.** All hosts' counts were cleared together, once a minute.

**Fix.** The roster's leader keeps the times of each host's last 10 drains.

**Test.** `RosterTest.aHostsLimitOfDrainsHoldsForEveryMinute`. It has no script.

**Cost.** None. A new leader starts from nothing, which a host cannot bring about.
