# Getters of transient fields that are still misjudged

Open. A model found both, as tester of the fixes to values. `@JsonProperty` or `@JsonIgnore` on the getter settles either.

Whether such a getter is a cache or shows a secret is [read from its code](bugs/values/cache-filled-by-lambda-is-dropped.md). Each version of that rule has mended the forms
that it was shown, and all but the last were then found to misjudge others that had been right.

| Script | Form | What was considered, and not built |
|---|---|---|
| [`cache-from-varargs-is-dropped`](../faults/values/cache-from-varargs-is-dropped) | A cache is filled by a call with a variable number of arguments, or by a holder that is not final. Messages and replies lack it | Taking every unknown use of the object for handing it out. `if (key == null) key = new char[8]` would then pass for a cache, and be sent |
| [`copied-prefixed-secret-is-stored`](../faults/values/copied-prefixed-secret-is-stored) | A field such as `mPassword` has a getter without its prefix, which copies or wraps it. It is stored and sent | Matching by name alone. A helper such as `getWatts`, which computes from `mWatts`, would then be dropped |

Refusing every such getter that has no annotation would end the guessing, and break every program with a cache or a secret.
