# Servers gave up an era that they had confirmed

**Found by** a model, as tester.

**How it showed.** The servers' disks were slow or full as a restore was announced. They confirmed it, named the era to others, and were restarted. They then gave the restore up.
A host that had heard of the era was refused for good, and the cluster halted. If a spare had heard of it, they acknowledged mail in the old era, and lost it when the spare returned.

**Cause.** A server took the announcement with nothing on disk. After a restart it had only its promise, and told the others that it had heard of no new era.

**Fix.** It renames its promise to `begun-ERA` and syncs that, before it answers or names the era to anyone. The rename needs no room. From the moment that it tries, it never gives the restore up, and it repeats a rename that failed.

**Tests.** `StrayServersTest.serversThatAreKilledAsTheyConfirmTheAnnouncementGoOnWithIt`, and the fault scripts `announced-era-is-given-up` and `given-up-era-returns`.

**Cost.** One more sync while the cluster stands still. If no server can rename, they serve nothing until one can.
