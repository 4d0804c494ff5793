# Unproved locks were ended before a host that was added again had reported

**Found by** a model that tested the fixes.

**How it showed.** The manual's steps, `hosts add` and then `unlock --unproved`, freed a shared connector while that host was off. Its lost command acted again.

**Cause.** A host that is added after a restore is not listed as unheard.

**Fix.** The order waits for every host that has yet to be judged.

**Test.** `UnprovedHostsTest.aLaterHostThatIsAddedAgainWithAnEmptyFolder`, and the script.

**Cost.** None.
