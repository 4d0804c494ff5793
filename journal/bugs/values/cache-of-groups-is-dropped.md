# A cache that was filled through `get` was left out in silence

**Found by** a model, as tester of [the fix that caused it](cache-filled-by-lambda-is-dropped.md).

**How it showed.** A reply lacked a getter that ran `view.get(key).add(..)`.

**Cause.** `get` was taken for harmless, though what it gives is part of the field.

**Fix.** Such a getter is unclear, so the write is refused until it has an annotation.

**Test.** `TransientGetterTest`, and the script.

**Cost.** A getter that only looks up its transient field by another field needs an annotation too.
