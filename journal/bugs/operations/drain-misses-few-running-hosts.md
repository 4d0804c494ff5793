# A drain crawled where few of the map's hosts ran

**Found by** a model, on real processes, with three hosts running of 30,000 in the map, as when a fleet is being installed.

**How it showed.** A drain of 100 agents took about two minutes.

**Cause.** A destination was the best of 16 hosts drawn from the whole map, and nearly all draws were down.

**Fix.** When under a sixteenth of the fleet runs, the draws are from a list of those hosts, which is made at most twice a second for each map.

**Test.** `SparseFleetTest.aDrainFindsTheOneOtherHostThatRuns`.

**Cost.** None for a fleet of which more runs.
