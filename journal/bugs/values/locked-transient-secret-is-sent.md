# A secret that was loaded under a lock was sent

**Found by** a model, as tester of [the fix that caused it](cache-filled-by-lambda-is-dropped.md).

**How it showed.** A getter filled a transient map from a vault inside `synchronized (lock)`, and the reply held it.

**Cause.** The lock counted as another field, so the map looked like a cache.

**Fix.** A getter that fills its field, and looks only at other transient ones, is unclear and refused.

**Test.** `TransientGetterTest`, and the script.

**Cost.** A cache of another cache needs an annotation.
