# A transient value was sent if its getter added to anything of its type

**Found by.** A model, as tester of the fix for transient secrets.

**How it showed.** A reply held a transient `BigDecimal` whose getter returned a sum, and a transient map that its getter copied with `putAll` under a lock.

**Cause.** A call was taken to fill the field by its name and its type, whatever it was called on.

**Fix.** It must be called on the field itself, which must be a collection, a map or an atomic. [What is unclear is refused](cache-filled-by-lambda-is-dropped.md).

**Test.** `TransientGetterTest.whatIsOnlyShownIsLeftOut`, and the script.

**Cost.** That fix's.
