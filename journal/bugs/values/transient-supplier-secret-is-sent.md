# A transient secret was taken for a cache

**Found by.** A model, as tester of the second fixes to retries and values.

**How it showed.** A password in a transient `Supplier`, and a map that its getter only copied, were in a reply.

**Cause.** [The wider rule for caches](memoized-getter-is-dropped.md) took every supplier for one, and every final collection.

**Fix.** A supplier must be final, and a collection's getter must call a method that fills it.

**Test.** `HelperMethodTest.aGetterThatFillsNothingIsNoCache`.

**Cost.** A secret in a final supplier has the very code of a memoized value, and is sent, though not stored, unless its getter has `@JsonIgnore`.
