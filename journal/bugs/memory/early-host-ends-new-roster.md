# An early host ended a new cluster's roster

**Found by** the script `whole-fleet-at-its-limits`. No release had it.

**How it showed.** In a new cluster of 20,000 hosts, the roster's first leader ended with "the roster has no map yet".

**Cause.** A host described itself while the first map was still committing, and the roster checked its stations against that map.

**Fix.** Until then the roster goes by the map that it started with.

**Test.** `EarlyHostTest`.

**Cost.** None.
