# Replacing one lost server waited for the other

**Found by** a model tester of 0.7.0.

**How it showed.** After `rejoin`, the first of two replacements at a destroyed site never ended.

**Cause.** A move ended only once all four members voted, and a site gets its votes together.

**Fix.** While one site has every vote, a move ends once the leaver is no learner. A move within that site is made first, without waiting for the other.

**Test.** The script, and `SiteChangesTest`.

**Cost.** None.
