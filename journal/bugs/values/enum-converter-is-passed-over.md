# A field's converter was skipped for stored constants with labels

**Found by** a model, as tester. It came with [an earlier fix](labels-change-enum-beside-annotation.md), and was in no release.

**How it showed.** A deploy added a converter that maps `TRIPPED` to `OPEN`. Stored state still read as `TRIPPED`, though the same JSON from HTTP read as `OPEN`.

**Cause.** A marked constant was returned without calling the converter, even one that takes constants and not text.

**Fix.** A converter whose input is an enum is not wrapped. That covers a field that is moved from one enum to another too.

**Test.** `ReadersBesideMarksTest.aConverterFromAnEnumGetsStoredConstants`, and `enum-converter-is-passed-over`. `EnumLabelsTest` shows that a converter from the same enum still gets the constant that was written.

**Cost.** A converter from another enum [may go by an old label](labels-change-enum-behind-interface.md), as in 0.5.0.
