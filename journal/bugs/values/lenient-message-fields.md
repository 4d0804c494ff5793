# Some kinds of field converted silently

**Found by** a model, as tester of what an agent's author meets.

**How it showed.** 2.9 was read as `OptionalInt[2]`, the key "200" as the byte -56, "-3600" as an instant in 1969, and `{}` as `close=false` by a
builder.

**Cause.** The strict rules reached neither optional and atomic numbers, nor keys, nor builders, and took a short signed number for a zone's offset.

**Fix.** They reach all of those now, and `Date`, `URI` and the like. A modifier alone did not do for `OptionalInt`: Jackson shows it that reader only
if a module supplies it.

**Test.** `PayloadTest.refusesJsonThatWouldBecomeAnotherValue` and `MissingFieldTest.aBuilderInventsNothingEither`.

**Cost.** Not measured.
