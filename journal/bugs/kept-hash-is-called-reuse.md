# A set whose keys kept their hash in a field was not sorted

**Found by** a model, as tester of [the fix that caused it](set-keyed-by-id-is-called-reuse.md).

**How it showed.** A repeat from a new JVM got `NUMBER_REUSED`.

**Cause.** `hashCode` named only the kept number, so the enum in it was not seen.

**Fix.** If `hashCode` only returns a field, every field counts.

**Test.** The script of this name, which failed without the fix.

**Cost.** Keys that hash by a number of their own and hold an enum are sorted, so their repeat may not match across the upgrade.
