# A cached value was left out of a command in silence

**Found by.** A model, as tester of the later fixes.

**How it showed.** Inside a list, or beside a transient secret, a getter that caches in a transient field was missing from the JSON.

**Cause.** [The rule for such getters](transient-field-is-stored.md) compared the whole value's, and dropped all on one mismatch. A list for an outside reader comes back as maps, with no getters.

**Fix.** Each is judged alone: its object is read back as its own class, and the two values' JSON is compared.

**Test.** `HelperMethodTest.aCacheIsWrittenBesideATransientSecretAndInsideAList`.

**Cost.** One more write and read of the object, for each such getter. One whose class cannot be read is left out.
