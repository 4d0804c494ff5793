# A region's mail was saved just after its agent had left the region

**Found by.** Reading the code. It was a known issue.

**How it showed.** In the simulator, 8 of 40 orders that raced a move within one district were obeyed on the other region's host. So was mail.

**Cause.** The leader judged a grant by committed state, while the hop was already ahead of the request in the log.

**Fix.** The request's record names the incarnation at which it was judged. From level 9 it does nothing at another one, and the leader judges it again.

**Test.** `RightsTest.nothingIsSavedJustBehindAHopOutOfTheRegion`, whose two cases failed before.

**Cost.** Such a request takes one more commit. Callers whose role has the right pay nothing.
