# A lazy token with a setter was stored

**Found by.** A model, as tester of the second fixes to retries and values.

**How it showed.** A transient token that its getter made, and that had a setter, was in the state.

**Cause.** A cache was passed before its setter was looked for.

**Fix.** With a setter it is [refused](transient-with-setter-is-stored.md), as the manual says.

**Test.** `HelperMethodTest.norIsOneWithASetter`.

**Cost.** A true cache with a setter needs an annotation too.
