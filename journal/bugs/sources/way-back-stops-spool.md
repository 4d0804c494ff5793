# Going back to 0.7.0 stopped a spool

**Found by** a model tester of 0.8.0.

**How it showed.** After a restore from before finalising, a host of 0.7.0 never loaded a queue that had a record of level 9. Its events never came, and nothing said so.

**Cause.** Level 9 had new kinds inside a block whose checksum 0.7.0 accepts, and its decoder threw.

**Fix.** Each record is stored as at level 8, behind a preface with the rest. Release 0.7.0 takes the preface for damage, so it forwards the events and gives a gap.

**Test.** The script, and `BlocksTest`.

**Cost.** 31 more bytes an event on the disk.
