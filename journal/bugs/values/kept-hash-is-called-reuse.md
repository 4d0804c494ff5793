# A set whose keys kept their hash in a field was not sorted

**Found by** a model, as tester of [the fix that caused it](set-keyed-by-id-is-called-reuse.md).

**How it showed.** A repeat from a new JVM got `NUMBER_REUSED`.

**Cause.** `hashCode` named only the kept number, so the enum in it was not seen.

**Fix.** If `hashCode` only returns a field that is not stored, every field counts.

**Test.** The script of this name, which failed without the fix.

**Cost.** Such keys are sorted if they hold any enum, so their repeat may not match across the upgrade.
