# A zero from a delegating creator counted as missing

**Found by** a model, as tester of what changed since 0.3.0.

**How it showed.** A class with `@JsonValue` and a delegating `@JsonCreator` could not be written or read once a primitive field was 0.

**Cause.** Any JSON object was taken to be read into fields, though here the creator sets them.

**Fix.** Such a class's fields are not required. The value that its creator takes is still checked.

**Test.** `UnwrittenFieldTest.aDelegatingCreatorMayGiveZero`.

**Cost.** A creator that takes a map must notice a missing key itself, as in 0.3.0.
