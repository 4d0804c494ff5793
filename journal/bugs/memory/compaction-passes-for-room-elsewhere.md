# A leader took its own freed disk for another member's

**Found by** the simulator.

**How it showed.** In the simulator, a held agent was let go for a moment, and its mail passed a member's quota by up to 4%. The leader's figure for that member had dipped from 41 MiB to 31.

**Cause.** A leader added the change in its own file's use to each member's last report, also when its own had shrunk.

**Fix.** For a member that is reporting it adds only growth, as it does for the heap.

**Test.** `DiskQuotaTest.mailThatComesBackCountsAgainstItsSender`.

**Cost.** Room that has truly been freed counts one report later.
