# A leftover file stranded spooled events

**Found by** a model, testing 0.7.0.

**How it showed.** After a restart on a read-only disk, the agent got no event and no gap.

**Cause.** The listing failed if it could not delete a temporary file.

**Fix.** Such a file is left out of the list.

**Test.** `faults/sources/leftover-file-strands-spooled-events`

**Cost.** None.
