# A repeat across the upgrade was refused if a set's keys hashed by a number

**Found by** a model, as tester of [the fix that caused it](kept-hash-is-called-reuse.md).

**How it showed.** Keys with `hashCode() { return id; }` and an enum field were sorted, so the repeat got `NUMBER_REUSED`.

**Cause.** The id was taken for a kept hash.

**Fix.** Only a field that is not stored counts as one.

**Test.** The script of this name, which failed without the fix.

**Cost.** A hash of an enum that is kept in a stored field is not seen, so [such a repeat can be refused](../../order-of-hash-tables.md).
