# A slow listing missed an agent that moved meanwhile

**Found by.** A model, as a later tester of the core.

**How it showed.** A listing lost its line to one depot for 130 s, while an agent left that depot.

**Cause.** A depot names those who have left by their pointers, which expire.

**Fix.** A leader knows the newest departure whose pointer may have gone, and refuses a page for a listing that began before it. The client starts again, and fails after five tries.

**Test.** `ListingTest.aListingThatOutlastsAPointerStillHasItsAgent`.

**Cost.** A listing also starts again if an agent leaves a depot that then changes its leader.
