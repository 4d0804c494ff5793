# An ignored getter no longer hid its field

**Found by** a model, as tester of what changed since 0.3.0.

**How it showed.** A private `password` with `@JsonIgnore Optional<String> getPassword()` was written to replies. With `@JsonIgnore` on a setter,
0.3.0's state could not be read.

**Cause.** The fix for [an ignored helper](ignored-helper-drops-field.md) took only a getter of exactly the field's type to be its own.

**Fix.** `IgnoredMethods` has three cases. A method that carries the field's value, even boxed or in an `Optional`, leaves it out. A boolean one about
another type keeps it. Any other could mean either, so the field is never written, and a write or read that would lose it fails.

**Test.** `HelperMethodTest.anIgnoredGetterThatWrapsItsFieldLeavesItOut` and `anIgnoredGetterOfAnotherTypeNeitherShowsNorDropsItsField`, and
`ReleasedValuesTest`.

**Cost.** A class in the third case must move the annotation to its field, as the changelog says. Speed not measured.
