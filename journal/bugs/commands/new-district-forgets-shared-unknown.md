# A new district forgot a shared connector's unknown outcome

**Found by** a model tester of 0.7.0, with the fault script of this name.

**How it showed.** A blocked agent's host was moved to a new district, and its next command acted.

**Cause.** The old depot handed over only the outcomes at that host, and a shared one has no host.

**Fix.** It hands over those too.

**Test.** The script.

**Cost.** Each host's move carries all such outcomes.

**What is left.** A new depot whose hosts were added, and not moved, hears of them in the others' next round. That takes a second for each 256 outcomes.
