# `KeptDataTest` missed a pointer now and then

**Found by.** A model, in a run of all tests on busy cores.

**How it showed.** The archive of 0.2.0 seemed to have one pointer where it has two.

**Cause.** The test's. An archive's pointers are old, and expire at once, so it added the leaders' counts of expired ones. Only a leader counts, and both depots had changed leaders in their first second.
By reading, an expiry that one leader proposes and the next finds committed is counted by neither.

**Fix.** The test's servers keep pointers for a hundred years, and it counts only those that exist.

**Cost.** None.
