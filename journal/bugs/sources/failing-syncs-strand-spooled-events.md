# Failing syncs stranded spooled events

**Found by** a model, testing 0.7.0.

**How it showed.** The agent got about 200 of 600 synced events, and no gap.

**Cause.** Each segment was synced before it was read, and the gap waited behind the failed read.

**Fix.** A read goes on if its sync fails. After three failed reads a gap passes the segment. The segment is given up only if a later one can be read.

**Test.** `faults/sources/failing-syncs-strand-spooled-events`

**Cost.** None.
