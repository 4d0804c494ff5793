# A prefixed transient field was refused though it had `@JsonProperty`

**Found by** a model, as tester of the fixes to transient getters, which caused it.

**How it showed.** Storing `@JsonProperty transient int mLimit` with a setter failed, and the error said to add that annotation.

**Cause.** Only the getter's property was asked for it.

**Fix.** The field is asked too. A builder's method may now have the prefix `is` as well, which has no test.

**Test.** `HelperMethodTest.butKeptIfItHasJsonProperty`.

**Cost.** None.
