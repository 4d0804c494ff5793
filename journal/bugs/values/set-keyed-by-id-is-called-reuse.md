# A repeat across the upgrade was refused if a set's elements had an enum

**Found by** a model, as tester of [the fix that caused it](repeat-after-restart-is-called-reuse.md).

**How it showed.** A `HashSet` of values that hash by a string was sorted, so it no longer matched what 0.3.0 had saved.

**Cause.** Any enum field was taken to vary the hash.

**Fix.** Only the fields that `hashCode` may read count.

**Test.** `SortedSetsTest`, and the script.

**Cost.** A `hashCode` that calls its own class's methods is still taken to read every field. The changelog's upgrade step covers that.
