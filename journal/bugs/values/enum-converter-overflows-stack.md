# An enum with a converter from itself overflowed the stack

**Found by** a model, as tester. It came with [an earlier fix](labels-change-enum-beside-annotation.md), and was in no release.

**How it showed.** Every read or write of such an enum threw `StackOverflowError`, and its agent was paused. On a field, the converter lost that field's `@JsonFormat`.

**Cause.** The wrapper that looks for marks took JSON, and then read the converter's input type, whose reader was the wrapper again. That hid the loop from Jackson's own guard.

**Fix.** A converter whose input is an enum is not wrapped. That enum's reader heeds the marks.

**Test.** `ReadersBesideMarksTest.anEnumMayHaveAConverterFromItself` and `andKeepsItsFieldsFormat`, and `enum-converter-overflows-stack`.

**Cost.** A converter from another enum [may go by an old label](labels-change-enum-behind-interface.md), as in 0.5.0.
