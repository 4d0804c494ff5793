# An older command restored without the newer guards

**Found by** a model tester of 0.7.0.

**How it showed.** The command of 0.6.0 restored a cluster of 0.7.0, and a breaker then acted without its approval.

**Cause.** Only the command checked.

**Fix.** Servers refuse each step of a restore, a failover or a rejoin from a release that lacks the cluster's level.

**Test.** The script.

**Cost.** After finalising, those three commands need the new release.
