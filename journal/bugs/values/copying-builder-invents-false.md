# A builder that copies itself invented false

**Found by.** A model, from reading the fix for [other builders](builder-still-invents-false.md).

**How it showed.** `{}` was read as "open" by an immutable builder whose `withClose` passed its value to a constructor.

**Cause.** A method's fields were found from its own code, and this one sets none. A first test passed without the fix, since its builder's field had the property's name.

**Fix.** `CopyingBuilders` calls such a method on a new builder with zero and with one, and takes the fields in which the two copies differ. A builder that changes itself gives the same object twice, so it is judged as before.

**Test.** `MissingFieldTest.norDoesABuilderThatCopiesItself`.

**Cost.** Two calls of the user's method when a class is first used; not measured. A method that throws on zero or one, or whose builder has no plain constructor, is judged only by a namesake.
