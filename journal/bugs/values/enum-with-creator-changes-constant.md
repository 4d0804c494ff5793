# Some enums still changed their meaning with their labels

**Found by** a model that tested the fixes.

**How it showed.** A stored `OPEN` was read as `CLOSED` after a deploy swapped the labels, if the enum had a `@JsonCreator` or type information, or had been renamed.

**Cause.** Any Jackson annotation turned marks off, and a mark hashed the enum's name together with the constant's.

**Fix.** Only annotations that choose the written form turn marks off. A mark has separate bits for the enum, so an enum that finds none of its own takes one of any enum with that constant and label. If two constants fit, the read is refused.

**Test.** `EnumLabelsTest.anAnnotatedEnumIsReadAsItWasWritten` and `anEnumMayBeRenamedAsItsLabelsChange`, and the script.

**Cost.** A creator is not called for a value that Hopmail wrote and marked.
