# A rebuilt roster kept a dropped type for ever

**Found by** a model tester of 0.7.0.

**How it showed.** After a salvage and a deploy with `--drop-types`, an agent of that type was still created, and then paused.

**Cause.** The new roster took every type of the servers' map for a built-in one.

**Fix.** It takes only those that hosts can run without a jar.

**Test.** The script.

**Cost.** None. A roster that 0.7.0 has rebuilt keeps its types.
