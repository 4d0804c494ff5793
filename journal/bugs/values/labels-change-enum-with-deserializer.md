# An enum with a deserializer changed its meaning with its labels

**Found by** a model, as tester.

**How it showed.** `TRIPPED` was stored, a deploy reworded its label, and the enum's lenient deserializer read it as `UNKNOWN`.

**Cause.** The marks were read by a modifier, and Jackson passes no reader that an annotation names through one.

**Fix.** The introspector puts the marks ahead of such a reader: of the enum, a field, its keys or its contents, and of a converter from text. A field that also has a serializer keeps its own form.

**Test.** `EnumLabelsTest.aReaderOfItsOwnGetsOnlyTextFromElsewhere`, and the script.

**Cost.** As [with a creator](first-labels-change-enum-with-creator.md), such a reader is not called for what Hopmail wrote with a label, or for a labelled constant's name.
