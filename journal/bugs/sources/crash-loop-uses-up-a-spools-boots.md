# A crash loop used up a spool's boots

**Found by** a model, reading 0.7.0 (K47).

**How it showed.** After 4,096 runs of a host, its events would wait until an admin had the source forgotten.

**Cause.** Each process drew a new boot.

**Fix.** If its note vouches for the disk, a process goes on with the last boot. Reboots and failed writes still draw one.

**Test.** `SpoolTest.restartsOfItsProcessUseUpNoBoots`

**Cost.** One more note in `/dev/shm` for each idle queue.
