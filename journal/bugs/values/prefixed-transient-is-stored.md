# A transient field with a prefix was written through its getter

**Found by** a model, as a lead from reading the code. Another model reproduced it through the API's classes.

**How it showed.** `transient String mPassword` with `getPassword()`, and `transient boolean isAdmin` with `isAdmin()`, were in state and in messages. 0.3.0 wrote them too.

**Cause.** A getter was a field's own only if their names were equal. Any other was taken for a helper.

**Fix.** The field's name may also begin with `is`, `m`, `m_` or `_`, or end with `_`, if the getter does nothing but return it. So `getWatts()` that divides `mWatts` is still a helper. With a setter the write is refused, as for
[any such field](transient-with-setter-is-stored.md). Going by the getter's code alone was tried first, but `ChangingGetterTest` holds that `getHits()` may show a transient `cached`.

**Test.** `HelperMethodTest.aTransientFieldIsLeftOutThoughItsNameHasAPrefix`. It has no script.

**Cost.** A device that needs such a value no longer gets it without `@JsonProperty`. A getter with an unrelated name still shows the field.

Two leads beside it are refusals that the manual lists. A transient `Boolean` that is false holds a value, since it starts as null. A `get` through a read-only view still reorders a map that is in access order.
