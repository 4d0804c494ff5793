# A home waited only 3 s for the roster after a power cut

**Found by** a model, by reading.

**How it showed.** After a cold election a home created agents though the roster was silent. Had it [gone back to before it met a depot](home-forgets-depot.md), it could have created a name twice.

**Cause.** The wait ended once every depot in the map had answered, but the map may have gone back too.

**Fix.** The home waits until the roster answers.

**Test.** `SilentDepotTest.aRosterThatHasRunHoldsUpAllUntilItIsBack`.

**Cost.** After a power cut, creations wait for as long as the roster has no leader.

**What is left.** The two expected failures in `SilentDepotTest` did not pass with this. Their images are from before the roster first formed, so the home has no level and asks nobody, as in a cluster that is still being started.
