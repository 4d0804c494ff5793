# A merge invented false, and an id of 0

**Found by** a model, as tester of the fixes to values.

**How it showed.** Under `@JsonMerge`, `{}` gave `closed=false`. A missing `@JsonIdentityInfo` id was read as 0.

**Cause.** Jackson merges through another method of a reader, which had no check, and sets an id through a property of its own.

**Fix.** Both go through `WholeObjects`. A class with a delegating creator is now excused only when that creator ran.

**Test.** `ReleasedValuesTest.aMissingPrimitiveIsNeverInvented`.

**Cost.** A merged object with a constructor's primitives is buffered and parsed twice. Speed not measured.
