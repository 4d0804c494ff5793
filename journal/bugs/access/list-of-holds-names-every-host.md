# The list of holds over HTTP could take hundreds of MiB

**Found by.** Reading the limits. It was a known issue.

**How it showed.** It named each pending host for each hold. 2,000 holds and 20,000 hosts give 40 million names while depots are stalled.

**Cause.** The gateway wrote out lists that the client shares among holds.

**Fix.** A list names 40,000 hosts and 10,000 attempts in all. The longest lists give way, and each hold counts what it leaves out.

**Test.** `HoldViewsTest`. It tests the new view, so it was not run on the old code.

**Cost.** A client of 0.7.0 does not see those counts. `inForce` is as before, and no list that has a name is shown as empty.
