# A restarted host was no witness of a depot that it had passed through

**Found by** a model, in the simulator.

**How it showed.** Every server went back to images. A host that had since restarted halted its own depot, but one that it had only passed through served on without its later mail.

**Cause.** The host kept that depot's landmark on disk, and its addresses only in memory.

**Fix.** After asking for its district, a host asks where the other depots of its landmarks are, and shows each its own.

**Test.** `PassedDepotTest.andDoesSoAfterItsOwnRestart`, which was an expected failure.

**Cost.** A request of level 7, and a few short links at the start of a host that has changed district.
