# An enum with a creator changed its meaning when it first got labels

**Found by** a model, as tester.

**How it showed.** `TRIPPED` was stored while its label was its name. After a deploy that reworded the label, the creator read it as `UNKNOWN`.

**Cause.** A label that is the name leaves no mark, and [every text without one went to the creator](enum-with-creator-changes-constant.md).

**Fix.** The name of a constant that has a label is read as for any other enum: as that constant, or refused if it is another's label.

**Test.** `EnumLabelsTest.andSoIsOneWhoseFirstLabelsWereItsNames`, and the script.

**Cost.** A creator is not called for such a name.
