# An enum that gained labels took another enum's mark

**Found by** a model that tested the fixes.

**How it showed.** A stored `OPEN` was read as `TRIPPED`, since a second enum in the value labelled its own `TRIPPED` so.

**Cause.** The rule for renamed enums assumed that any text but a present name-like label had left a mark. A constant that was written as its name leaves none.

**Fix.** A text that is one of the enum's names takes no other enum's mark. One case stays undecidable: an enum that labelled a constant with another's name, and is renamed and relabelled before that value is written again.

**Test.** `EnumLabelsTest.norDoesItOnceItHasLabels`, and the script.

**Cost.** None.
