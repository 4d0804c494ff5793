# A large hop waited while a site rejoined

**Found by** a model tester of 0.7.0.

**How it showed.** An agent of 18 MiB did not hop between the order to rejoin and the lost site's return.

**Cause.** Its claim on memory needed three of four members from that order on.

**Fix.** After a second of waiting, the pair at the last failover's site is enough. That pair meets every majority.

**Test.** The script, and `SiteChangesTest`.

**Cost.** Such a hop waits a second.
