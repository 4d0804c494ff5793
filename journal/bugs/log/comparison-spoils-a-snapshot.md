# The simulator's last comparison spoiled a member's snapshot

**Found by** seed 2261, at `fa14f395`.

**How it showed.** A depot threw `NullPointerException` while it wrote a snapshot.

**Cause.** A depot takes one snapshot at a time, as its log ensures. The comparison of replicas took a second during the first, and the world then ran on. The product was not at fault.

**Fix.** The comparison comes last, after the census and another wait for rest.

**Test.** That seed failed before, and passes now.

**Cost.** None.
