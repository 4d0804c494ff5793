# An ignored primitive was required

**Found by** a model, as tester of what changed since 0.3.0.

**How it showed.** A class with an `int` in `@JsonIgnoreProperties` could not be stored, nor its old state read. So too with
`@JsonIncludeProperties`, with either on the holding field, and with an `@JsonIdentityInfo` id of 0.

**Cause.** The check for missing primitives took every property of the class, ignored or not.

**Fix.** `WholeObjects` passes over an id, and what the class or the holding member leaves out. That holds for a constructor's parameters too.

**Test.** `UnwrittenFieldTest.anIgnoredPrimitiveIsNotRequiredButItsNeighbourIs`.

**Cost.** A missing id was not noticed, until [a later fix](merge-invents-false.md). Speed not measured.
