# A builder still invented false

**Found by** a model, as tester of the fixes to values.

**How it showed.** `{}` was read as false by a builder whose `withClose` had no namesake in the class that it built.

**Cause.** A missing primitive was looked for only in the built value, by name.

**Fix.** `Primitives` finds from a method's code which fields it sets, and looks at those in the builder. Calling every such method required would
refuse a declared default, and a method that is kept for a former name.

The same knowledge mends the opposite fault. 0.2.0 stored a private `isLive` as `live`, through its accessors, and `isLive` was called missing
although `setLive` had set it.

**Test.** `MissingFieldTest.norDoesABuilderWhoseValueHasOtherNames` and `aFieldThatASetterOfAnotherNameHasSetIsNotMissing`.

**Cost.** Setters' code is read when a class is
first used; not measured.
