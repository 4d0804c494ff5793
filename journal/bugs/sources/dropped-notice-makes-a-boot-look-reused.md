# A dropped notice made a boot look reused

**Found by** the simulator's station, on one seed of 400.

**How it showed.** After a restart, events that had been delivered became dead letters.

**Cause.** A new spool's notice was dropped, since its agent did not exist yet. The restart sent it again, under a position that had passed and with a later time than a slow station's events.

**Fix.** That notice waits for its agent, or creates it, as a gap does.

**Test.** `StationSeedsTest` runs such seeds. No test pins this one.

**Cost.** None.
